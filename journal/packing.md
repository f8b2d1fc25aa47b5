# Packing at write time

With one block per object, archival of 64 KiB objects ran at 79 MB/s, and a photo cost 510 bytes of metadata. Packing at
archival time would gather objects across racks and rewrite every object record, so gateways pack as they write.

## Decisions

These were reasoned, not compared by measurement.

- **Sizes grow with the store.** Up to nine blocks stay out of stripes, which adds 0.11 to the footprint of 128 blocks. So a
  block is 1/128 of the store up to 1 MiB. It grows again at 4,096 blocks, when ten that share two racks are easy to find.
- **A failed replica is not replaced.** The writer moves to a new block, so replicas never have to agree on a length.
- **The lag limit is relative** to the fastest replica: 400 ms plus three times its time. An absolute timeout would abandon
  blocks whenever the gateway itself is busy.

## Results

Each is one run on a 32-core machine with a load average of 20 to 180 from other work.

| Run | Result |
|---|---|
| `lab-photos`, seed 7101 | 1.22x the bound, footprint 1.41, read p99 11.3 to 11.7 ms, no abort, forecast 68.6 s for 68.2 s |
| `lab-small-objects`, seed 7101, earlier scheduler, load near 100 | 52 MB/s, 551 aborted attempts, read p99 4.4 s |
| `lab-small-objects`, seed 7102, `--quick`, load near 60 | 314 MB/s against a goal of 430; 2.57 crossings a stripe, no abort |
| `lab-photos` on the disks of `lab-hard-disks`, 2 MiB blocks, seed 7103, load above 70 | 2.32x the bound, 198 aborts, no violation. Read p99 was 220 ms before the job and 30 ms after it, so the host was starved and the run must be repeated |
| `frozen_node.py`, 64 KiB and 1 MiB | PUT p99.9 440 and 519 ms |

A 2.3 GiB store has about 4,000 blocks of five sizes, and at 2.57 crossings the caps allow 478 MB/s before headers. Fewer
sizes and better grouping are the next things to try.

`compare_s3.py` on eight cores of that machine, in requests/s. Two runs of Stripeline differed by up to 2x, so only large
differences mean anything.

| Row | Stripeline | SeaweedFS | SeaweedFS, synced |
|---|---|---|---|
| PUT 4 KiB | 1,483; 1,522 | 1,167 | 979 |
| PUT 4 KiB, one connection | 127; 110 | 151 | 111 |
| PUT 64 KiB | 1,685; 1,280 | 1,132 | |
| GET 4 KiB | 6,941; 6,553 | 7,478 | |
| GET 1 MiB | 1,582; 1,523 | 1,232 | |
| GET 64 KiB of 1 MiB | 6,242; 4,778 | 2,859 | |
| GET of empty objects | 18,162; 8,869 | 11,288 | |

Wrong guess: group commit was expected to triple small PUTs. It gave 1.5 times SeaweedFS's synced rate. With 32 connections a
PUT takes 20 ms against 8 ms alone, probably because it waits for the append and the commit in flight before its own. This was
not profiled.

## One packer for several event loops

Each event loop had its own open block, so 32 connections made batches of a few objects, and every batch cost three syncs and
an etcd entry. In c35cf73 a bucket's writes went to one loop until it held 1 MiB, and then to the next. Always using one loop would
limit a bucket to one core and three disks. Alternating runs with four loops, on four shared cores at a load average near 200:

| | A packer per loop (chosen) | Shared (c35cf73) |
|---|---|---|
| 4 KiB PUTs/s | 440, 654, 632 | 627, 771, 185 |
| CPU per PUT, all roles, ms | 4.2, 3.6, 3.6 | 2.9, 2.6, 6.6 |
| 64 KiB PUTs/s | 253, 408, 409 | 387, 404, 232 |

The best runs differ by 18% at 4 KiB and not at all at 64 KiB, but the ranges overlap, and no idle
machine repeated this. `meta` and etcd still take two thirds of the CPU time, so the next gain is a cheaper log entry.

**The shared packer was removed, because it slowed lab-real-night.** The likely cause is that a gateway's small uploads all go to one
open block, and so at times into one 10 Mbit/s rack. The regression was first blamed on the scheduler's regrouping. Seed 8101, one run each:

| | Job, s | PUT p99, s | Machine |
|---|---|---|---|
| d4f6d73, before the shared packer | 122.2 | 1.5 | Idle |
| 74e5423, with it | 132.6 | 4.6 | Load average 100 |
| 74e5423 without it | 122.3 | 1.5 | Load average 85 |

One more run without it had no CPU to spare, beside 32 linter processes, and took 220 s. The next table has the shared packer.

Against SeaweedFS 4.18 on those cores, at a load average of 50 to 90, with fewer objects and requests than `compare_s3.py` has:

| Requests/s, alternating | Stripeline | SeaweedFS | SeaweedFS, synced |
|---|---|---|---|
| PUT 4 KiB | 991, 823, 1,344 | 1,050, 865, 773 | 346, 483, 533 |
| PUT 64 KiB | 633, 445, 569 | 755, 581, 693 | 324, 379, 399 |
| GET 4 KiB | 3,307, 3,406, 2,836 | 3,974, 3,005, 3,059 | |
| GET 64 KiB of 1 MiB | 3,164, 2,196, 2,471 | 2,361, 3,204, 2,591 | |
| GET 1 MiB | 622, 413, 488 | 786, 1,085, 818 | |
| GET of empty objects | 8,032, 5,238, 5,680 | 8,227, 12,655, 12,476 | |

With a packer per loop (fea1196), `compare_s3.py` unchanged on eight cores, at a load average near 65:

| Requests/s, alternating | Stripeline | SeaweedFS | SeaweedFS, synced |
|---|---|---|---|
| PUT 4 KiB | 953, 1,394, 1,326 | 1,429, 1,986, 1,836 | 1,056, 979, 864 |
| PUT 64 KiB | 754, 817, 869 | 1,025, 1,176, 1,310 | 801, 744, 937 |
| PUT 1 MiB | 192, 226, 203 | 231, 221, 278 | 226, 172, 250 |

The lead over the synced rate at 4 KiB is 1.35 times here and was 2.05 times above, so the shared packer may be worth having for
clusters with even links. The two tables differ in cores and load, and do not show that by themselves.

A first attempt had Stripeline ahead on GETs too. Linux divides CPU time by session, and only Stripeline's processes had one each.
That probably favored it in the table under "Results" as well.

## Why 64 KiB objects stay below 430 MB/s

On an idle machine `lab-small-objects` took 7.4 s, or 333 MB/s, with 2.55 crossings. Those bytes need 5.45 s at the caps, and
the goal allows 5.74 s in all, of which the start and the end take one. Smaller blocks find more stripes with two core racks:

| Modelled, seeds 1 to 4 | `lab-small-objects`, s | Crossings | `lab-photos`, s | On hard disks, s |
|---|---|---|---|---|
| Blocks grow to 1 MiB (kept) | 6.6 to 7.2 | 2.50 | 66.8 to 67.1 | 71.2 to 71.8 |
| They stay at 512 KiB up to 4 GiB | 6.3 | 2.30 | 67.5 to 67.7 | 72.4 to 72.9 |
| Equal blocks of 256 KiB, seeds 1 to 3, earlier scheduler | 6.0 | 2.12 | | |

None reaches the goal, the model has no CPU cost for the further stripes, and the larger stores lose 1%.

## The goals

| Goal | Measured | |
|---|---|---|
| `lab-photos` within 1.25x its bound | 1.22x and 1.252x; footprint 1.41, read p99 1.04x and 1.06x | Borderline, on two seeds |
| The same on hard disks within 1.3x | 1.41x; read p99 1.14x, 2.83 bytes read per byte, 1.09 accesses per read | Time missed, on one seed |
| 64 KiB objects at 430 MB/s | 333 MB/s | Missed |
| 20,000 PUTs/s of 64 KiB | 10,300 | Missed |
| Small PUTs 3x SeaweedFS's synced rate, and level with its unsynced one | 2.05x and level at 4 KiB; 1.5x and 18% slower at 64 KiB | Missed |
| GET rows level | Two of the four above | Missed |
| 120 bytes of metadata per object | [87.6](metadata-scale.md#300-million-packed-objects) | Met |
| Footprint and traffic after deletes | See [compaction](compaction.md) | |
| Under 1% aborts and a read p99 under 200 ms without spare CPU | [No abort and 69 ms](leases.md#the-first-burst-of-a-job) on cores of its own | Met there only |

## Separate machines

`machines-uploads.toml` with 12 racks: twelve 4-core virtual machines for 24 nodes, and six of 8 cores for gateways, voters and
`s3_benchmark` with 256 connections each. Rates are sums over six clients, whose runs overlapped only in part.

| Objects | PUTs/s |
|---|---|
| 64 KiB, while a job commits 1,995 stripes in 25.5 s | 10,300 |
| 4 KiB, no job | 25,400 |

The goal of 20,000 at 64 KiB with 250 stripes/s was not reached. The 4 KiB row shows that the metadata group was not the limit.
The one gateway machine that was sampled lost 12% to 44% of its CPU time to its host.

## Faults found

- Compact object records omit the size. A member of the previous release that kept following the log read them as empty
  objects, and 55 of 433 GETs returned wrong bytes. The format version did not help, because it is checked only at startup.
  These records now start with a byte that no protobuf parser accepts.
- Retries after a seal counted against a PUT's ten attempts, and PUTs failed while jobs ran back to back. Time limits them now.
- A copy failed in one of eight runs of its test. Nodes that were paused for 3 s serve reads before `meta` has their next
  heartbeat, so the write found too few live nodes. A write now waits up to 3 s for nodes that are down.
- Making packing the default of the test clusters showed no fault of the product. The tests that failed count blocks or files.

## The thresholds in use

A gateway fills one block per bucket, class and group. It uses
more while 1 MiB or 64 uploads wait, or appends take over 100 ms, and some in each thread for a very busy bucket.

A body is received whole before it is appended. A PUT returns 200 once three replicas have synced it and the block's new length is
committed. If a replica lags 400 ms behind the fastest, the upload moves to another block, and the first continues once the replica catches up.

Only sealed blocks are archived or repaired.

| Sealed by | When |
|---|---|
| Its gateway | It is full, a replica fails, or lagging appends have wasted a sixteenth of it |
| `meta` | It is ten minutes old, or its copies change |
| A node | It is among the longest idle when open copies reach 16,384 or half the descriptor limit |
| The archiver | A job selects it, or it needs repair. `archive plan` seals nothing |
