# What stands between the system and its limits

Runs are on machines of 32 cores that ran nothing else, with binaries of the release preset. Their hosts have other tenants, so a run is called *noisy* if it lost hundreds of CPU seconds to them.

## Summary

| Figure | Measured | Limit | What stands in the way |
|---|---|---|---|
| A job on 2,400 nodes | 1.3 to 1.4 times the bound | 1.075, with headers | The reserves that keep each second under the cap, extra crossings, and the tail: [the time table](time-table.md) |
| The same at the real link rates | 40 GB/s | 45 GB/s of plain TCP on those machines | Their tunnel and processors: [the time table](time-table.md) |
| Stripes a second | 500 to 650 | 1,500 are the goal | [The archiver's one loop](headroom.md) |
| lab-three-rack | 1.24 to 1.28 times the bound | 1.075 | Below: 4 points are late deletes. The model, which has no control messages, takes 1.19. |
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
