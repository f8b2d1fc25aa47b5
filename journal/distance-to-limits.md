# What stands between the system and its limits

Runs are on machines of 32 cores that ran nothing else, with binaries of the release preset. Their hosts have other tenants, so a run is called *noisy* if it lost hundreds of CPU seconds to them.

## Summary

| Figure | Measured | Limit | What stands in the way |
|---|---|---|---|
| A job on 2,400 nodes | 1.32 to 1.44 times the bound; 1.33 and 1.37 in [a night with faults](real-night.md) | 1.075, with headers | The reserves that keep each second under the cap, extra crossings, and the tail: [the time table](time-table.md) |
| The same at the real link rates | 40 GB/s | 45 GB/s of plain TCP on those machines | Their tunnel and processors: [the time table](time-table.md) |
| Stripes a second | 500 to 650 | 1,500 are the goal | [The archiver's one loop](headroom.md) |
| lab-three-rack | 1.21 to 1.28 times the bound | 1.075 | Below: 4 points are late deletes. The model, which has no control messages, takes 1.19. |
| CPU time of S3 requests | See below | | Wakeups, the kernel's copies, MD5, and five copies of the metadata |

## The 100-node scenarios against ad20390

They had not been run since ad20390. `--quick`, seed 9401, both versions side by side in the lab of 06b91e47, on ten or eleven cores each, or on eight where marked (*). No run had a violation or a failed request.

| Scenario | 06b91e47, s | ad20390, s | Read p99, ms | Aborted attempts |
|---|---|---|---|---|
| lab-real-night | 113.8 | 113.5 | 38; 47 | 8; 5 |
| lab-hard-disks | 77.6 | 75.6 | 37; 36 | 0; 0 |
| lab-disk-bound | 88.6 | Not run | 26 | 0 |
| lab-photos | 69.1 | 69.0 | 11; 12 | 0; 0 |
| lab-three-rack | 69.1 | 66.4 | 18; 18 | 0; 0 |
| lab-few-racks | 30.9 | 30.0 | 9; 16 | 0; 0 |
| lab-two-rack* | 64.7 | 66.8 | 50; 57 | 0; 0 |
| lab-faults* | 102.2 | 108.7 | 44; 68 | 35; 90 |
| lab-stalls* | 40.4, with 2.03 crossings | 48.0, with 2.34 | 21; 35 | 0; 123 |
| The same without faults* | 37.9 | 35.2 | 20; 20 | 0; 0 |

06e7ec40, on ten or eleven cores, with seed 9402 and then the next ones. ad20390 ran beside it only in lab-stalls, so the other rows of performance.md compare one seed.

| Scenario | Time, s | Read p99, ms | Remark |
|---|---|---|---|
| lab-real-night | **122.0** | 45 | Misses its window of 120 s, with 13 aborted attempts |
| lab-hard-disks; lab-disk-bound; lab-photos | 77.9; 91.2; 69.1 | 36; 27; 11 | |
| lab-three-rack, seed 9404; lab-two-rack | 67.6; 66.0 | 18; 33 | |
| lab-few-racks | 31.7, 33.6 | 16, 15 | |
| lab-faults | 103.6 | 39 | PUT p99 5.0 s |
| lab-stalls | 37.9, 38.2, 38.0 | 19, 21, 21 | 2.03 crossings, no abort. ad20390: 50.0 s, 2.68 and 196. |
| The same without faults | 36.4, 35.6, 34.9 | 20, 17, 18 | The stalls cost 4, 7 and 9% |

### lab-three-rack is 4% slower

Seeds 9401 to 9403, in turn on three sets of cores.

| | Time, s | Last parity stored, s | Rate of deleted spares / the bound's |
|---|---|---|---|
| ad20390; its first seed is the run above | 66.4, 67.5, 68.3 | ?, 67.5, 68.3 | ?, 0.86, 0.87 |
| 78ba75de | 70.4, 71.5, 70.8 | 67.9, 69.1, 68.0 | 0.79, 0.77, 0.78 |
| The same, if a hedge must save 1.5 s and not 0.5 s | 70.3, 70.4, 69.3 | 67.9, 67.6, 67.0 | 0.79, 0.79, 0.79 |

**Encoding is as fast as before; the deletes of spare replicas fall behind,** and the job waits 2.3 to 2.8 s for them. They are background messages, which get what tasks and rate changes
leave of three quarters of the control reserve. The reserve was sized for the messages of 0.2.0, and [layouts with a margin](repair-layouts.md) cause more rate changes.

With 5,600 or 7,000 reserved bytes for each block in place of 4,700 (`kBytesPerBlock`), or a larger reserve for slow racks alone, the last spare went within 0.3 s of the last parity in all five runs.
But those runs were noisy and took 71 to 94 s, and a slower job sends fewer messages. So **the cause is likely and not proven, and the constant is unchanged.** 5,600 also fails
`SimulationTest.TimeBreakdownNamesThePlantedCause`, which was not examined. A better remedy may be to let the last deletes use the whole cap, since no flow runs then.

The Baseline commit ran beside those noisy runs, and took 85.0, 74.9 and 78.5 s. That compares with nothing; [on quiet machines](baseline.md) it took 69 to 76 s.

**Wrong guesses.**

- Hedges. In short jobs the loser's end adds up to 1.2 s, but the third row gains under 1 s, and delays the hedge that passes a crawling node. It was not kept.
- The estimates of control latency and of slow machines, and the ban on scattering parities. On eight cores, switching off each or all gave 36.2 to 39.9 s for lab-stalls without faults, and ad20390 38.0 and 39.8:
  four runs at a time measure the machine. In the model the ban costs 1% (66.6 against 66.0 s over eight seeds), and the others nothing.

## S3

### Against the peers

`compare_s3.py`, the systems in turn: requests/s, then the servers' CPU µs per request. Round 2 was noisy. A fourth round lost 2,700 CPU seconds, and is left out.
The first run on a machine also pays for memory that was never touched, which doubles the large PUTs.

| Round | | PUT 4 KiB | On 512 connections | GET 4 KiB | PUT 256 KiB | GET 256 KiB | PUT 4 MiB | GET 4 MiB |
|---|---|---|---|---|---|---|---|---|
| 1 | ad20390, first run | 2,942; 2,565 | 20,143; 510 | 16,726; 737 | 1,669; 10,335 | 9,459; 1,668 | 167; 141,800 | 936; 17,100 |
| | 06b91e47 | 3,536; 1,151 | 22,454; 438 | 19,475; 613 | 1,962; 6,757 | 9,749; 1,620 | 328; 60,900 | 1,074; 14,000 |
| | SeaweedFS | 4,405; 4,043 | | 15,386; 1,130 | 1,983; 9,977 | 8,904; 2,081 | 208; 106,100 | 1,540; 11,100 |
| | MinIO | 4,453; 4,478 | | 5,969; 3,948 | 1,930; 11,180 | 3,911; 5,913 | 468; 53,500 | 1,366; 16,200 |
| | 06b91e47 | 3,568; 1,140 | 23,006; 422 | 20,545; 597 | 1,951; 6,450 | 10,099; 1,594 | 368; 55,700 | 1,038; 14,400 |
| | ad20390 | 3,220; 2,278 | 25,709; 382 | 17,979; 707 | 2,137; 6,194 | 9,873; 1,581 | 322; 67,400 | 903; 17,200 |
| 2 | 06e7ec40, first run | 3,472; 1,232 | 19,823; 537 | 19,556; 614 | 1,565; 10,725 | 8,545; 1,717 | 188; 120,100 | 965; 15,100 |
| | ad20390 | 2,230; 2,795 | 20,802; 441 | 9,572; 919 | 1,627; 7,790 | 6,558; 1,934 | 260; 72,200 | 808; 18,600 |
| | With lifecycle rules | 3,286; 1,219 | 13,800; 549 | 13,250; 776 | 1,817; 6,997 | 7,896; 1,705 | 310; 57,700 | 984; 14,900 |
| | SeaweedFS | 3,150; 4,371 | | 15,163; 1,115 | 1,791; 10,224 | 4,912; 2,439 | 144; 115,800 | 866; 12,300 |
| | MinIO | 3,219; 4,975 | | 2,932; 5,047 | 1,159; 13,534 | 2,482; 6,889 | 439; 51,000 | 1,244; 16,700 |
| | ad20390 | 2,003; 2,955 | 17,673; 484 | 15,042; 776 | 1,502; 7,701 | 5,898; 1,925 | 229; 73,200 | 698; 19,100 |
| | 06e7ec40 | 3,287; 1,192 | 21,824; 448 | 19,952; 630 | 2,245; 6,217 | 10,092; 1,537 | 344; 53,400 | 1,094; 13,800 |
| | With lifecycle rules | 3,504; 1,156 | 19,564; 454 | 17,722; 696 | 2,191; 6,196 | 10,172; 1,516 | 355; 53,100 | 1,096; 13,700 |
| 3 | MinIO | 4,800; 4,160 | | 6,221; 3,786 | 1,879; 11,291 | 3,745; 6,131 | 558; 42,100 | 1,349; 15,900 |
| | SeaweedFS | 4,255; 4,045 | | 15,025; 1,134 | 2,098; 9,666 | 8,975; 2,124 | 219; 106,400 | 1,660; 11,400 |
| | With lifecycle rules | 3,567; 1,153 | 21,036; 431 | 18,090; 662 | 2,137; 6,101 | 10,395; 1,525 | 356; 55,100 | 1,036; 14,400 |
| | ad20390 | 3,194; 2,272 | 22,404; 424 | 17,918; 714 | 2,070; 6,438 | 9,291; 1,694 | 305; 71,400 | 872; 18,000 |
| | 06e7ec40 | 3,967; 1,019 | 24,665; 393 | 21,007; 588 | 2,201; 5,994 | 10,674; 1,484 | 380; 55,900 | 1,080; 13,900 |

The two PUT rows that were 5% behind ad20390 are 9 to 10% behind in round 1, and 6 to 10% ahead in round 3: no difference is shown.
Lifecycle rules cost small GETs 11 to 14%, mostly as 50 µs in the metas, and PUTs on 512 connections 10 to 15%. That was not profiled.

### The roofline

A throwaway probe, in 16 processes at once, takes 1.49 CPU seconds a GB for MD5, 1.10 for both ends of loopback TCP, and 0.63 to read tmpfs. Its 3.2 to write tmpfs is more than the nodes
take in all, so that item and AES-GCM are shares of profiles on a busy machine. These sums are estimates, in ms.

| Request | Unavoidable with three replicas and internal TLS | Sum | Measured: gateway + nodes + metadata | The goal allows |
|---|---|---|---|---|
| PUT 4 MiB | MD5 6.2; 3.5 TCP transfers 16; three writes 10; AES-GCM 4.4 | 37 | 21 + 25 + 10 | 21 to 27 |
| PUT 256 KiB | A sixteenth of that | 2.3 | 1.7 + 2.2 + 2.0 | 4.8 |
| GET 4 MiB | 1.5 TCP transfers 6.9; a read 2.6; AES-GCM 1.1 | 11 | 7.1 + 5.9 + 0.8 | 14 |
| GET 256 KiB | A sixteenth of that | 0.66 | 0.64 + 0.56 + 0.28 | 1.06 |

- **The goal for PUTs of 4 MiB lies under the roofline.** MinIO stores two bytes for our three, and encrypts nothing.
- A GET of 256 KiB has 0.4 ms left for the request itself, which takes 0.59 at 4 KiB. Switching threads is 12% of the gateway and 26% of a node there, and no function of ours stands out.
  It needs fewer hops: no disk thread for cached pages, or lookups without a quorum.
- The metadata takes about 4 cores whenever log entries follow each other at once, at 2,200 PUTs a second as at 24,700. Half of that is etcd. So a busier cluster pays less for a PUT than this benchmark.

One decoded stream of 64 MiB blocks reads 366, 384 and 424 MB/s, and a healthy one 1,079 (`decoded_stream.py`, 06e7ec40). The strategies and the rebuilds were modelled on 78ba75de.

### What was tried

`compare_s3.py` with 06b91e47, each variant a set of environment variables in one build, which is not kept. Two runs, in opposite orders; the servers' CPU µs per request.

| Variant | PUT 4 KiB | GET 4 KiB | PUT 256 KiB | GET 256 KiB | PUT 4 MiB | GET 4 MiB |
|---|---|---|---|---|---|---|
| None | 1,005; 1,107 | 554; 614 | 6,182; 6,385 | 1,492; 1,535 | 54,900; 54,500 | 14,300; 14,100 |
| **etcd trims only new entries** | 951; 1,084 | 553; 598 | 6,291; 6,424 | 1,556; 1,528 | 55,100; 53,500 | 14,300; 14,300 |
| and has one scheduler thread | 949; 984 | 588; 575 | 6,372; 6,292 | 1,601; 1,555 | 54,600; 54,700 | 14,400; 14,400 |
| Trimming, `GOGC=400`, lookup batches 200 µs apart | 987; 1,019 | 578; 571 | 6,247; 6,552 | 1,490; 1,543 | 55,400; 56,600 | 14,600; 14,600 |
| Trimming, log entries 3 ms apart | 1,068; 1,053 | 584; 573 | 6,052; 6,072 | 1,551; 1,550 | 54,700; 56,000 | 14,200; 14,200 |
| RPC sends of 272 KiB, not 96 | 1,024; 1,060 | 573; 583 | 6,474; 6,855 | 1,571; 1,639 | 54,800; 55,900 | 14,900; 15,100 |
| and such receives, and MD5 of 256 KiB on the event loop | 1,027; 1,039 | 585; 574 | 6,224; 6,254 | 1,616; 1,628 | 57,100; 56,500 | 14,400; 15,000 |
| Sends of 528 KiB, and client writes of 1 MiB | 1,059; 1,069 | 587; 590 | 6,534; 6,528 | 1,638; 1,653 | 55,600; 56,000 | 14,800; 14,700 |

Each append deleted the log from index 0, and etcd visits every deleted key of a range until its next compaction, up to 1,000. Without that, 4 KiB PUTs ran at 4,286 and 3,651 a second
against 4,042 and 3,352 in the adjacent runs. That is within the spread of the whole series, but it is less work, so it stays. Fewer and larger system calls gained nothing. Batches 200 µs apart cost 15% of the small GETs' rate.
