# One metadata group under sustained writes

## Problem

Earlier tests read compacted tables, and never wrote to a large store. Reading RocksDB's source and ours showed four walls:

| Wall | Change | Not chosen |
|---|---|---|
| RocksDB stalls writes at 64 GiB of compaction debt. All voters would stall together, and each count as a hung disk. | Its stalls are off. The writer spaces its entries once its own debt exceeds the size of its tables or 64 GiB, or level 0 has 24 files. | A longer disk timeout: a hung disk would block writes for as long |
| Indexes and filters were all in memory: 30 GB at 10 billion objects, and twice that during a catch-up | They are partitioned, and in the cache | Caching whole indexes: an old store would read a megabyte for a lookup |
| The log was trimmed during a checkpoint's transfer, so a large replica copied checkpoints forever | The replica pins the log on all voters until it has caught up. A pin expires, and holds at most the size of the tables, or 1 GiB. | A pin for each checkpoint: it would miss the verification, the replay and a change of writer |
| Each backup copied everything | `--base` hard-links the tables whose name, size and last 16 KiB match, and asks the same voter | Chains of deltas: a restore would need every one. A backup still reads all its tables to verify them. |

The first incremental backup shared nothing, because the copy compacted its tables while it was being verified. Its saving was not measured at size.
etcd also starts by `vfork` now, since a `fork` copies the cache's page tables on the event loop.

## Fifteen minutes of random writes

The question for separate machines: do compactions keep up when the tables exceed memory? Five eight-core voters, each limited to 4 GiB with its etcd and page
cache, as in [reads-beside-writes.md](reads-beside-writes.md). **130 million objects, not a billion:** the disks had 24 GB. They took 90 s to load, at 89 bytes each,
and opened in 0.1 s. 35,000 PUTs/s of new random keys and 30,000 GETs/s were offered, and every answer was right. One run, with `log_retention = "128MiB"`.

| Minutes | PUTs/s | PUT p99 | GET p99, ms | What else ran |
|---|---|---|---|---|
| 1 to 6 | 35,000 | 0.13 to 0.37 s | 32 to 47 | |
| 7 to 9 | 34,200 to 35,000 | 0.9 to 2.5 s | 56 to 67 | Compactions into the last level, judging by the CPU time |
| 10 to 13 | 24,500 to 29,300 | The backlog grows to a minute | 82 to 1,400 | An emptied voter copied 13.4 GB in 130 s, replayed the log in 69 s, and rejoined. One checkpoint sufficed. |
| 14 and 15 | 31,000 | It grows on | 84 to 97 | |
| Afterwards, one at a time, in closed loops | 30,500 | 0.25 s | 105, at 89,000 GETs/s | |

The debt stayed under a quarter of its limit, so the writer never slowed itself: that path has only a unit test. No voter was taken for stalled. A new object added 112 bytes.

**CPU time binds, not the disk.** Compactions kept three to five threads busy, more than half of that in ZSTD, and followers had 15 to 19 runnable threads. Wrong guess: that
prefetches were failing and the writer's loop was reading the disk; a profile showed 7% in reads. etcd grew to 1.7 GB, and so took half of the page cache.
Next to try: a faster ZSTD level, a lower priority for compactions and lookups than for the apply, and keeping the entries out of etcd.

## A billion objects

The question for separate machines: do voters limited to 4 GiB serve a billion bulk-loaded objects through 15 minutes of random writes? A voter's disk has 24 GB and the tables
take 88 GB, so the smallest cluster has six groups. The same voters then answer a second question: do 310,000 GETs/s keep a p99 under 200 ms beside 35,000 PUTs/s and a job?

Thirty four-core voters ran 06b91e47 with default settings, each in a memory cgroup of 4 GiB with its etcd and page cache, which was dropped first. `metalog_benchmark load` now gives each group the objects of its
slots and 666,667 blocks of its own. It took 174 to 235 s, and 13.6 GB a voter (14.7 GB in the root, whose block IDs have no marker to compress). 60 stub gateways then offered 35,000 PUTs/s of new random keys and
75,000 GETs/s (Zipf 0.8) in an open loop. One run of 15 minutes; every lookup was checked, and no request failed. Latencies are those of the worst of three client machines.

| | Served each minute | Median, ms | p99 of each minute, ms | Longest, ms |
|---|---|---|---|---|
| GET | 74,900 to 75,000/s | 15 to 17 | 36 to 69 | 496 |
| PUT | 34,900 to 35,000/s | 46 to 54 | 92 to 278 | 702 |

The voters were 56 to 73% busy, with 2% in I/O waits and 2% stolen. The median voter made 2,300 reads a second, about one for each of its 2,500 GETs, and wrote 23 MiB/s. Its database ended at 15.9 to 17.6 GB with the log.
All reached the memory limit, with 1.4 to 1.5 GB resident, and none was killed. Latency had no trend. Before the writes, a closed loop had 143,000 and then 169,000 GETs/s, on three client machines.

**What it does not show:** each group had 167 million objects and 5,800 PUTs/s, a sixth of the rate that saturated the single group above. One group of a billion did not fit these disks, and their host may cache reads.

### With a job

The same voters, emptied, were given 2 million objects by PUTs. `archiver_benchmark job` ran the real archiver with 800 stub nodes on another machine. It first wrote 200,000 cold blocks by ordinary calls, because its `load` could not yet fill several groups.
Twelve client machines offered 310,800 GETs/s and 35,040 PUTs/s in an open loop. Ranges are over periods of 10 s, with the latencies of the worst client machine.

| Beside | GETs/s | GET p99, ms | PUTs/s | PUT p99, ms |
|---|---|---|---|---|
| Nothing, then the writes of the cold blocks (80 s) | 308,300 to 310,900 | 30 to 53 | 34,700 to 35,100 | 79 to 197 |
| The job (70 s), which committed 177 stripes/s and reclaimed their spares; Julebrook needs 83 | 309,500 to 310,900 | 34 to 54 | 35,000 to 35,100 | 96 to 116 |

A period under 310,000 is the first or last of a run. The voters were 58 to 73% busy. So the earlier 450 ms came from a closed loop on 80 saturated cores, where this had 120; the code is the same. The tables fit in memory here, and no object
had moved. At first half of the spares were never reclaimed: the stubs had not reported their disks as compared, which only a group other than the root waits for. Both runs together took 72 core-hours.

## Projection

At a billion objects in one group, the tables have one more level, and their filters and indexes, about 2 GB, no longer fit in 4 GiB beside etcd. A PUT then reads the disk once and a GET
up to six times, and voters should have 16 GiB. The catch-up ran at 100 MB/s, which is an hour at 4 billion objects. That sets the size of a group:
10 groups for 40 billion objects, and 250 for a trillion. Groups of the measured size and memory would need 240 for 40 billion and 6,000 for a trillion, and a cluster has at most 256: a trillion needs 4 billion a group,
24 times what was run.
