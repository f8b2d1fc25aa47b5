# Disks that fail, hang or are slow

**Problem.** One disk of 20 that hung in fsync raised PUT p99 to 30 s for as long as it hung, and nothing named it.

## Detection

A request of 3 s makes a disk `stalled`, which is cheap to undo: no data moves. After 60 s it is `failed`, and its copies are
rebuilt. Both values are a judgement: far above a queue of seeks, and far below the 30 s of a write's timeout for the first.

## What was shared although each disk had its own threads

- A handler that waited for a hung disk kept its part of the connection's 4 MiB of response bytes and the server's 32 MiB
  of payloads. Jobs now own their buffers, and handlers leave them. A write on a hung disk fails after 3 to 4 s, not 30 s.
- `block list` looked for files of version 1 on the local file system, and hung with the disk.
- A delete that a disk cannot run is deferred. Adoption must skip such a file, or it would be deleted after being adopted.

`benchmarks/hung_disk.py`, one run each: after 5 s, PUT p99 is 36 ms with one disk per node and 31 ms with four. The slowest
PUT takes 0.48 s, because the gateway leaves a lagging replica's block before the node notices the stall.

## Archival

`lab-hard-disks --quick`, with the busiest disk failing at 10 s, another hanging at 15 s and a third slowing to 0.1 at 20 s.
One run each, on a busy machine. No run had a failed or wrong read.

| Design | Cluster | No fault | Three faults | Read p99 with faults |
|---|---|---|---|---|
| Unavailable disks are excluded; a slow one is priced | 30 nodes, seed 7101 | 61 s | 155 s | 37 ms |
| Slow outliers are excluded too (fc9227d, with other changes) | The same | Not run | 105 s | 37 ms |
| The same (610dc92) | `--scale 0.3`, seed 7102 | 194 s | 174 s | 57 ms |

Prices alone did not handle the slow disk: it was the reported bottleneck until the job ended. The guess that its price also
raised crossings from 2.0 to 3.1 a stripe was wrong: they stayed at 3.0 with it excluded. The likely cause is that stripes keep
their grouping after their core racks have lost replicas. Grouping them again is untried, and the goal of 15% is missed.

The scaled pair says nothing about faults. The load average was about 100, and the run without faults spent over a minute at 98%.

## Replicas that lost appends

The reconcile first compared a file with the length in the copy index. That is the length of the block's first append, so a
rolled-back replica of a packed block passed. Updating the index would add three writes to every upload; the listing reads
each block's record instead.
