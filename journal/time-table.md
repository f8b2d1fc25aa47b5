# Where the time goes: the main job on 2,400 nodes

## Question

Every measured job so far had at most 1,000 nodes, blocks of at most 16 MiB and under 1 GB/s. Julebrook needs 2,400 nodes, 83 or more
stripes a second and 55.6 GB/s. One 32-core machine can hold neither that many nodes nor that rate.

1. At the real node count and stripe rate, how far is the job from the uplink bound, and where does the time go?
2. At the brief's literal link rates and 64 MiB blocks, does it reach 55.6 GB/s, and what binds first?
3. At that size, what do a lost rack and 60 busy gateways do?

The smallest cluster that answers them has one machine for each of the 60 racks, five for the voters and one for the archiver.

## Method

ad20390 on 66 virtual machines of eight cores, driven by throwaway scripts. Each rack's machine runs 40 nodes on tmpfs, a gateway and a client.
Clients make 9,000 reads of 16 KiB a second in all, open loop with Zipf 0.7, and compare every byte. **No byte was wrong.** Each figure is one run.
Traffic is from the kernel's counters by port, four times a second; that is too coarse to prove the cap, and no sample exceeded it.

The machines are noisy: their hosts withheld 14 to 22% of the CPU time on average, up to 70% on single racks, and about 45% on the
archiver's in the first job. Processors differ between machines. The network is a tunnel with an MTU of 60,000 and a round trip of 2 ms,
and one pair of machines reached 3.8 Gb/s. Both jobs and the other probes took 20 minutes of these machines.

## With default settings, the idle cluster is overloaded

With 60 gateways of four threads and no request, the metadata writer's main thread was 91 to 98% busy and sent 38 MB/s of node tables.
One voter became the writer three times in the first two minutes, with no fault. PUTs of 8 MiB had a median of 1.9 s.
**Everything below therefore uses `[gateway] threads = 1`.**

## Where the time goes

The first job divides the link rates and the block size by eight, which keeps the real night's stripe rate and transfer times.

| | One eighth of the brief's rates, 8 MiB blocks | The brief's rates, blocks up to 64 MiB |
|---|---|---|
| Archived | 344 GB, 4,428 stripes | 334 GB, 1,570 stripes |
| Time | **75.4 s** | **34.9 s** |
| Limit: 0.2 x bytes / the sum of the uplink caps | 29.8 s, so **2.5 times** | 3.6 s. CPU allows 8.3 s at today's cost, and 2.6 s at the roofline. |
| Rate from 10% to 90% of the bytes | 5.7 GB/s of 11.5 | **23 GB/s**; the window needs 55.6 |
| Racks, 50% / 90% / last: first bytes moved, s | 4.5 / 4.8 / 5.8 | 4.7 / 5.0 / 5.3 |
| 99% of their bytes moved | 66.3 / 69.0 / 72.2 | 25.7 / 29.3 / 33.0 |
| Last spare replica deleted | 74.2 / 75.0 / 75.4 (the job's end) | 34.2 / 34.7 / 35.0 |
| Up to the 90%, fast racks: computing / withheld / idle | 33% / 17% / 50% | 45% / 14% / 41% |
| Their uplinks' use of the cap, median | 56% | 17% |
| Crossings per stripe, on the wire | 2.55 | 2.83 |
| Aborted attempts, with no injected fault | **685** | 0 |
| Nodes' CPU above idle | 20 s/GB | 12 s/GB |
| Metadata writer's main thread, before / during | 75% / 87% | 80% / 87% |
| Archiver's main thread; its lease thread | 49%; 35% | 27%; 34% |
| Reads through fast racks, p50 / p99 in ms: before | 15 / 76 | 20 / 129 |
| During | 24 / **197**; through slow racks 27 / 340 | 39 / **384** |

Machines mostly waited, and the product cannot say for what. What is known:

- **Short stalls abort stripes.** The aborts came in two bursts, in which leases of 2 s lapsed on many racks. A lapse resets all of a node's
  flows, and each stripe through it starts again. `scenarios/lab-stalls.toml` repeats this on one machine: 52.0 s, 271 aborts
  and 2.79 crossings, against 34.0 s and 2.03 without its faults.
- **Uplinks never passed 70% of their caps together,** also between the bursts. The cause was not isolated. The rack with the least CPU sent
  0.75 GB, against 1.8 for others. Stripes in flight fell from 800 to 220 in the second half, so the admission limit is a suspect.
- **A third of the stripes had one chain,** and 29% a single encoder.
- **The tail of the second job:** the last tenth of the bytes took 12 s, with under 50 stripes in flight. Slow racks' downlinks were named as the
  bottleneck "at 0% of its cap", and the ETA stayed under 2.5 s throughout.
- **Blocks were short.** 4,978 objects of 64 MiB became 15,748 blocks. A gateway abandons a block when a replica lags, and the block size
  follows the amount stored; their parts were not separated.
- **Two of those PUTs got 503** with no injected fault: `cannot read any copy of the uncommitted block`. Their keys are the only failed reads.

## Requests and a lost rack

After the first job, on the same cluster:

| Probe | Result | Julebrook needs |
|---|---|---|
| GETs of 1 KiB, 64 connections on each gateway | 56,500/s, p99 208 ms. The voters' main threads are 69 to 93% busy. | 310,000/s |
| PUTs of 8 KiB, likewise | 16,400/s, median 225 ms. The writer's main thread is 89% busy. | 14,000/s, and 35,000 at the peak |
| A fast rack is killed: 10.2 GB, mostly stripe pieces | Rebuilt in 74 s after a delay of 12 s. 5.8 bytes cross racks for each, and uplinks use 48% of the repair share. No read fails; p99 goes from 117 to 137 ms. `status` is up to 35 s old and has no ETA. | At that rate, its 670 TB take a week |

# The same job with `stripeline-lab machine`

## Questions

The scripts above kept no logs, sampled traffic too coarsely for the cap, and checked no disk. Only 66 machines can answer these:

1. On ad20390, what do the archiver's logs, metrics and profile say about the idle uplinks and the lapsed leases? Do the promises and the cap hold?
2. After each big change, with default settings: how far is the job from its bound, and what is the largest item then?
3. Is the metadata writer idle beside 2,400 nodes and 300 gateways of eight threads?
4. At the real link rates with 16 MiB blocks, what binds first?

Twelve small machines come first, for a few minutes: they show whether the packet capture works on the tunnel between machines.

## ad20390 again

The method is that of [full-size-lab.md](full-size-lab.md), with `scenarios/machines-full-size.toml` and one thread a gateway. Popularity is now Zipf 0.7 over all
objects, not within each client's own. The archiver also wrote a trace. These machines were calmer, and **the same code took 48 s, not 75 s**:
versions can only be compared on the same machines.

| | 344 GB | Half of it, without the admission limit |
|---|---|---|
| Time / uplink bound (0.2 x bytes / the sum of the caps) | 48.0 s / 29.8 s = **1.61** | 27.2 s / 14.9 s = 1.83 |
| Rate from 10% to 90% of the bytes / the bound's | 0.82 | 0.67 |
| Crossings per stripe; stripes with one chain | 2.29; 23% | 2.36; 37% |
| Aborted attempts | 0 | 0 |
| Reads, p50 / p99 in ms: before; during | 9 / 47; 14 / 104 | 10 / 53; 15 / 123 |
| Racks, 50% / 90% / last: first bytes moved, s | 3.6 / 3.9 / 4.2 | 3.0 / 3.2 / 3.3 |
| 99% of their bytes moved | 46.4 / 46.7 / 47.2 | 25.0 / 25.3 / 26.7 |
| Last spare replica deleted | 47.9 / 47.9 / 48.0 | 27.0 / 27.0 / 27.2 |
| Up to the 90%, fast racks: computing / stolen / on disk / idle | 35% / 11% / 0% / 54% | 33% / 16% / 0% / 50% |
| Their uplinks' use of the cap, least / median / most | 57% / 74% / 76% | 45% / 72% / 76% |
| Last racks | Two of six had over 30% stolen; the rest waited | Five of six had |
| Metadata writer's main thread, before / during | 74% / 81% | 72% / 84% |
| Largest use of a cap in 1 s; violations | 0.96; none | 0.96; none |

The 18 s above the bound:

| Item | Seconds | Evidence |
|---|---|---|
| Flows run under their grants, headers included | 5 | 92% of the caps is granted, and 81% is on the wire. TCP retransmits 2,500 segments a second, against 10 before the job. |
| Extra crossings | 4.3 | 2.29 instead of 2 |
| Capacity that is not granted | 3.5 | The other 8% |
| Start | 3.0 | No byte moves |
| Tail | 1.3 | |
| One dip | 1.1 | Stripes in flight rise from 435 to 928 in 15 s, then grants fall to 39% for 2 s |

These are estimates from the series by second. The admission limit, the suspect of the first run, does not bind: the plateau is the same without it.
No lease lapsed, so these runs say nothing about the aborts.

## Default settings, with the node table

f3bd34f has the versioned node table, vector AES and flows that catch up after a pause, but the scheduler of ad20390. Other machines, with 12% stolen.

| | |
|---|---|
| Time / uplink bound; rate from 10% to 90% / the bound's | 45.9 s / 29.8 s = **1.54**; 0.81 |
| Crossings per stripe; aborted attempts | 2.41; 0 |
| Reads, p50 / p99 in ms: before; during | 11 / 58; 12 / 81 |
| Racks, 50% / 90% / last: first bytes; 99% of the bytes; last delete, s | 2.5 / 2.6 / 3.1; 44.6 / 44.8 / 45.0; 45.7 / 45.7 / 45.9 |
| Up to the 90%, fast racks: computing / stolen / on disk / idle | 29% / 12% / 0% / 59% |
| Their uplinks' use of the cap, least / median / most | 57% / 81% / 84% |
| An attempt's time, by `archive report` | 79% sending at its grants, 14% syncing and verifying, 3% waiting for a grant |
| Last racks | More work: their own bytes need 37 s at the cap |
| Nodes' CPU | 11.5 s/GB, from 16.3 |
| Writer's main thread, before / during | 32% / 48%. Idle, with 300 gateways of eight threads: **9.3%**, and no change of writer. |

The largest item is now the crossings, 6.1 s, and they are all planned: 30% of the stripes have one chain, and 3.7% of the parity is padding, because 40,960
objects became 42,482 blocks. The dip came again at 21 s, when the archiver's main thread went from 40% to 80% busy. The retransmissions were a false lead:
they are tail loss probes (111,000, of which 93,000 were reported as duplicates), and the wire has only 0.01 more crossings than the plans.

## With the new scheduler, on noisy machines

03d5cb9, with the flows that resume after a stall. 21% of the processor time was stolen, 60% on some racks and on one voter.

| | |
|---|---|
| Time / uplink bound; rate from 10% to 90% / the bound's | 51.4 s / 29.8 s = **1.73**; 0.76 |
| Crossings per stripe; aborted attempts | 2.20; 0 |
| Reads, p50 / p99 in ms: before; during | 27 / 110; 33 / 238 |
| Racks, 50% / 90% / last: first bytes; 99% of the bytes; last delete, s | 4.0 / 4.3 / 4.5; 45.7 / 46.6 / 49.2; 51.0 / 51.0 / 51.4 |
| Up to the 90%, fast racks: computing / stolen / on disk / idle | 34% / 22% / 0% / 45% |
| Their uplinks' use of the cap, least / median / most | 47% / 74% / 77% |
| Last racks | Four of six were slower machines |

The padding is gone, and 15% of the stripes have one chain. The 21.6 s above the bound are 8.6 s of a plateau at 79% on the wire, with 93% granted; a tail of
5.5 s, with 27 stripes and only 7 hedges in the whole job; 3.4 s of start; and 3.0 s of crossings. A lookup took 27 ms before the job, against 10 ms on the
calmer machines, and was 82% of a read.

The checker reported three orphans. They were rebalancing moves, which began 3 s after the job because the load had taken five minutes: `inspect` scans only once.
Later runs turn rebalancing off, which pauses during a job anyway.

## Old against new, on the same machines

ad20390 has one thread a gateway, and d6159b2 the default settings. The runs were made on one set of 66 machines, each with a new cluster: old (seed 31),
e40f81c (31), old (32), d6159b2 (32, 33, 31), and old (33). Each archives 344 GB beside 9,150 reads a second. The limit is the uplink bound, 29.8 s.

| | ad20390, three runs | d6159b2, three runs | Target |
|---|---|---|---|
| Time, s | 45.7, 43.1, 47.7 | 39.3, 41.3, 39.9 | |
| Time / uplink bound | 1.53, 1.45, 1.60 | **1.32, 1.39, 1.34** | 1.4: met |
| Rate from 10% to 90% of the bytes / the bound's | 0.86, 0.88, 0.82 | 0.88, 0.85, 0.84 | 0.82: met |
| Crossings per stripe | 2.09, 2.12, 2.14 | 2.11, 2.14, 2.16 | 2.15: missed once |
| Aborted attempts | 0, 0, 0 | 0, 0, 0; one hedge lost | 0.5%: met |
| Read p99 before, ms | 70, 96, 78 | 22, 27, 26 | |
| Read p99 during, ms | 170, 196, 182 | 55, 65, 70 | |
| During / before | 2.44, 2.03, 2.32 | 2.53, 2.38, 2.67 | 1.2: **missed** |
| Read p50 before / during, ms | 9 / 16, 11 / 19, 10 / 15 | 9 / 12, 10 / 12, 11 / 14 | |
| Racks, 50% / 90% / last, in the slowest run: first bytes moved, s | 4.5 / 4.8 / 5.0 | 1.6 / 1.8 / 1.9 | |
| 99% of their bytes moved | 44.9 / 45.2 / 46.1 | 38.3 / 38.5 / 40.6 | |
| Last spare replica deleted | 47.1 / 47.1 / 47.7 | 41.3 / 41.3 / 41.3 | |
| Up to the 90%, fast racks: computing / stolen / on disk / idle | 44% / 4 to 6% / 0% / 52% | 42% / 4 to 6% / 0% / 53% | |
| Their uplinks' use of the cap, median | 73%, 76%, 72% | 84%, 84%, 84% | |
| Last racks | Waiting for others; two slower machines | More work: their own bytes need 32 s at the cap. In the slowest run, two slow racks. | |
| Metadata writer's main thread, before / during | 87% / 92% | 39% / 54% | |
| Nodes' CPU, s/GB | 18.4, 18.0, 18.7 | 15.0, 15.2, 15.8 | |
| Blocks for 40,960 objects | 46,600, 46,300, 48,000 | 41,020 or fewer | |
| Largest use of a cap in 1 s; violations; failed requests | 0.966; none; none | 0.975; none; none | |

**These machines were calm, and on them the gain is 12%.** ad20390 already met three of the five targets here, and its 2.5 times the bound and 685 aborts did not
recur in any of our runs. The only run of the new design on noisy machines is the 1.73 above, before later changes, with no ad20390 beside it.

The gain is the start (3 s), the missing dip, and fuller links. By `archive report`, an attempt now sends at its granted rates for 95% of its time, and the
11.4 s above the bound in the slowest run are 3.1 s of headers, pacing and the control reserve, 2.8 s of extra crossings and uneven load, 3.2 s with no link at its cap
(mostly the tail), 0.8 s of planning and 1.5 s of smaller waits.

**What stands in the way of the read target.** p99 fell to a third, both before and during the job, so the ratio stayed. Through the median gateway it goes from 19 to 31 ms
and from 25 to 33 ms; through the worst one from 55 to 263 and 433 ms. So a few machines decide the cluster's p99. Each has a gateway, 40 nodes, the client and the tunnel on
eight cores, and up to 38% of them stolen. We have not separated the machines' part from the product's; gateways on machines of their own would show it.

**A regression that only this size showed.** e40f81c took 44.4 s with 2.35 crossings, and its report gave a bound of 31.3 s where the disks gave 29.8 s. Its rule
for slow disks hid about 80 nodes' replicas from the grouping, because memory file systems differ threefold in speed. d6159b2 fixes that. The run also read all 40,960 objects back.

The idle writer's main thread, with 300 gateways of eight threads, is 8.6% busy on d6159b2, and the other voters' 8 to 11%. The writer did not change in the 40 s of that run.

## The real link rates

`scenarios/machines-full-rate.toml`: 403 GB in 16 MiB blocks, on the same machines, one run each. The uplink bound is 4.4 s. At the nodes' measured cost, the racks'
480 cores need 12 s.

| | ad20390 | d6159b2 |
|---|---|---|
| Time | 33.9 s | 27.7 s |
| Rate from 10% to 90% of the bytes; the window needs 55.6 GB/s | 23.8 GB/s | **19.6 GB/s** |
| Crossings per stripe; aborted attempts | 2.31; 2 | 2.74; 0, but **497 lost hedges** for 2,418 stripes |
| Racks, 50% / 90% / last: first bytes moved, s | 5.5 / 5.7 / 5.8 | 2.0 / 2.4 / 3.1 |
| 99% of their bytes moved | 23.9 / 27.5 / 32.9 | 23.9 / 24.8 / 25.4 |
| Last spare replica deleted | 33.1 / 33.2 / 33.9 | 27.6 / 27.6 / 27.7 |
| Up to the 90%, fast racks: computing / stolen / idle | 65% / 5% / 30% | 70% / 4% / 25% |
| Their uplinks' use of the cap, median | 19% | 24% |
| Nodes' CPU | 15.8 s/GB | 14.8 s/GB |
| Read p99 before / during, ms | 87 / 561 | 28 / 279 |
| Largest use of a cap in 1 s; violations | 0.78; none | 0.94; none |

The new version starts sooner and has a shorter tail, but **its sustained rate is 18% lower**. The machines are busy, and the scheduler does not act on that: it grants 95%
of the caps while 24% is used, and stripes in flight grow from 480 to 1,440. The uplinks carry 40% of their caps at 4 s, and 20 to 30% from 7 s on. Attempts wait 30% of their time
for disks, which here are memory and so mean processors, and 11% for processors. Hedges then add work to machines that are all slow, and waste up to 19.7 GiB beside 91.2 GiB committed.

Next: admit by the rate that flows achieve, hedge only when other machines are idle, and profile the 14.8 s/GB. 55.6 GB/s on 480 cores allows 8.6 s/GB for everything.

## The real link rates, after the fixes for busy machines

**Question:** with [those fixes](busy-machines.md), how near is the job to 55.6 GB/s, and what do these machines allow? One run of 783aaca0, on other machines than the two above, and with
**18% of the processor time stolen**, against 4%; on the worst rack 56%. There was no time for 64 MiB blocks, or for ad20390 on the same machines.

| 403 GB in 16 MiB blocks | 783aaca0 |
|---|---|
| Time | **19.5 s** |
| Limits | Uplinks: 4.4 s. The tunnel, at these crossings: 9 s. Processors, at this cost: 12 s. See below. |
| Rate from 10% to 90% of the bytes; the window needs 55.6 GB/s | **32.1 GB/s** |
| Crossings per stripe; aborted attempts | 2.62; 0, and two lost hedges |
| Racks, 50% / 90% / last: first bytes moved, s | 2.6 / 2.8 / 2.9 |
| 99% of their bytes moved | 16.7 / 18.3 / 19.3 |
| Last spare replica deleted | 19.3 / 19.4 / 19.5 |
| Up to the 90%, fast racks: computing / stolen / on disk / idle | 50% / 18% / 0% / 32% |
| Their uplinks' use of the cap, least / median / most | 12% / 34% / 40% |
| An attempt's time: at its grants / network / grant / processors / disks and verification | 47% / 25% / 8% / 8% / 6% |
| Last racks | Two slower machines, and four that waited for them. The last stripe waited for a processor in a rack with half of its time stolen. |
| Stripes in flight | 570 to 770; before, up to 1,440 |
| CPU: nodes; metadata and archiver | 7.5 s/GB; 0.27 |
| Reads, p50 / p99 in ms: before; during | 15 / 56; 25 / **512**. Through the median gateway p99 goes from 39 to 126. |
| Largest use of a cap in 1 s; violations; failed requests | 0.93; none; none |

**What the machines allow.** Afterwards each rack's machine sent plain TCP to five others, for 2 s, beside an echo of 100 bytes:

| Offered to each machine | Received, least / median / most, MB/s | Cores, median | Echo p99 on the median machine, ms |
|---|---|---|---|
| Nothing | | | 13 |
| 280 MB/s | 115 / 219 / 284 | 2.1 | 102 |
| Unpaced | 102 / 246 / 390 | 2.2 | 127 |

- **The tunnel.** 48 fast racks at 246 MB/s carry this job's 2.62 crossings at 45 GB/s, with no other work on the machines. The job put 130 MB/s on the median one, and 160 on the plateau.
- **The processors.** The fast racks had 315 cores after steal, of which the tunnel, the gateways and the clients took about 65. At 7.5 s/GB the rest gives 33 GB/s, and the calmest machines were
  a third idle while the stolen ones were full.
- **The reads.** Plain TCP at the target's rate raises the p99 of one round trip eightfold, so 1.5 times cannot be shown on these machines. That does not clear the product: it fills the processors that
  it gets, and nothing slows a job for the sake of read latency until the median node's loop waits 20 ms.

So the sustained rate is 0.7 of the tunnel's, and the whole job takes 2.2 times its limit. 55.6 GB/s would need two crossings and a saturated tunnel, and 4.5 s/GB. What is left to the product: a third of the stripes have one chain and three crossings, a start of 2.6 s, and
a rack's share of the work, which follows its steal only in part.
