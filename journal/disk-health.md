# Disks that fail, hang or are slow

**Problem.** One disk of 20 that hung in fsync raised PUT p99 to 30 s for as long as it hung, and nothing named it.

## Detection

A request of 3 s makes a disk `stalled`, which is cheap to undo: no data moves. After 60 s it is `failed`, and its copies are
rebuilt. Both values are a judgement: far above a queue of seeks, and far below the 30 s of a write's timeout for the first.

A disk without free inodes first counted as failed, because it cannot create files, and all its intact copies were rebuilt. `statvfs`
tells that case apart, so it is now full. A disk that reports free bytes and inodes and still creates no file, as under a quota, fails.

Archival was charged a hung request in full: a hang of 12 s at a share of 0.05 blocked the class for 240 s after the disk was back.
The share is promised for 5 s windows, so the pause now ends after one.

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
raised crossings from 2.0 to 3.1 a stripe was wrong: they stayed at 3.0 with it excluded. The goal of 15% is missed.

The scaled pair says nothing about faults. The load average was about 100, and the run without faults spent over a minute at 98%.

The full `lab-disk-faults` (429a171, `--quick`, one run) took 137 s against about 76 s without faults, with 32 aborted attempts, a read
p99 of 136 ms and no failed read. Its machine lacked CPU time, so 137 s is no measurement of the product alone.

### Why the faults cost more than 15%

The model, `lab-disk-faults`, seeds 1 to 6. Its slow disk is now avoided, as in the archiver; priced only, it gave 77 to 177 s. It has no repair.

| | Time, s | Crossings per stripe |
|---|---|---|
| No fault | 69 | 2.04 to 2.07 |
| **Three faults** | 88 to 104 | 2.25 to 2.41 |
| Also: all waiting stripes are regrouped once a tenth of them have lost a replica | 86 to 104 | 2.27 to 2.44 |
| All racks fast: no fault | 56 | 2.03 to 2.05 |
| Three faults | 65 to 69 | 2.28 to 2.37 |
| With that regrouping | 64 to 68 | 2.27 to 2.34 |

The guess that stale grouping was the cause was wrong, so the regrouping was dropped. A stripe uses about 20 of the 100 disks, and
the three faults abort 20 to 35 of 409 attempts. A third of the loss is there with equal racks. The rest comes with the slow racks:
a block that loses its only fast replica takes 11 s of a slow uplink, and so does each aborted feed from there.

For that reason a slow disk is now read if the block's other replicas are behind much slower links. With that rule, and other changes
to the planner, the six runs took 88 to 121 s, so the model shows no gain from it.

## Replicas that lost appends

The reconcile first compared a file with the length in the copy index. That is the length of the block's first append, so a
rolled-back replica of a packed block passed. Updating the index would add three writes to every upload; the listing reads
each block's record instead.

## One bad sector

Linux gives a command 30 s and five retries, so a drive without a recovery limit can hold one read for 180 s and then work again. The 60 s above failed such a disk and rebuilt all of its copies. The limit is now 200 s.
A stall still begins after 3 s, because a SATA drive serves nothing else meanwhile. No test waits that long.

## Returning and slow disks

A disk that returns may have lost files, so no commit counts a copy that it synced before, unless the node has found that
copy since. A PUT then rewrites the block, and archival, repair and compaction start the attempt again. The same happens
if the disk was drained or replaced meanwhile.

Archival also avoids a disk that is slower than its node's link and three times slower than nine in ten of the cluster's, except for blocks whose other
replicas are behind links over three times slower. `disk list --json` shows each speed.
