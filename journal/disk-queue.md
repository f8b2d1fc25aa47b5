# The disk queue

## Problem

On machines whose disks were capped at 150 requests/s, archival raised read p99 from 24 to 360 ms. On the lab's
emulated disks (`lab-hard-disks`, seed 11, one run each):

| | / bound | Read p99 before / during, ms | Accesses per read | Bytes read per cold byte | Peak / `disk_share` |
|---|---|---|---|---|---|
| 683996b, load average 90 to 220 | 3.17 | 162 / 4,611 | 5.47 | 5.30 | 2.00 |
| The queue, load average 28 | 1.38 | 31 / 36 | 1.03 | 2.84 | 1.00 |

Every lab figure here is from 32 cores that also ran builds and other labs. That inflates the clients' latency: in one
run p99 was 31 ms in quiet periods and 243 ms in a busy one, while at the disks it stayed between 19 and 22 ms.

## Request size on a hard disk

`disk_benchmark` on one emulated disk (8 ms, 25 MB/s), with 12 reads/s of 32 KiB and 4 MB/s of archival. Each row has
about 1,450 reads, whose p99 without archival is 23 to 25 ms. 8b6592f has a switch for each row of this table and the next.

| A request transfers for | p90, ms | p99, ms |
|---|---|---|
| Half an access time | 17.6 | 27.5 |
| **One** | 19.6 | 28.6 |
| One, without the separate 16 KiB request that pays for the access | 20.0 | 30.5 |
| Two | 22.0 | 34.0 |
| Eight, a whole run | 40.2 | 75.0 |

Consecutive requests need no access, so short requests in long runs give both low latency and throughput. Halving them
again doubles the system calls for a gain at p99 that is within the noise.

## Direct or buffered, threads or io_uring

CPU seconds for 4 s of reading and verifying at 300 MB/s on ext4, three alternating runs:

| | CPU, s |
|---|---|
| **`O_DIRECT`, 4 MiB requests in huge pages, `pread`** | 0.83, 0.63, 0.72 |
| Buffered, evicted before and after | 1.67, 1.54, 1.58 |
| io_uring in place of `pread`, on the same thread | 0.72, 0.57, 0.70 |
| 4 KiB pages | 0.77, 0.74, 0.89 |
| 256 KiB requests | 0.89, 0.88, 0.93 |

io_uring saves about 0.05 s per GB read, which is not worth a second I/O path. A ring on the event loop, with no disk
threads, was not built.

## Capped virtual disks

Such a disk answers at once until its limit, so the median of its times says flash. The first design then sent it
short requests and used up the limit. These rows are from the emulated disk with a temporary limiter of 150 requests/s
and 200 MiB/s, refilled every 20 or 100 ms; 46 MB/s of archival, about 700 reads, p99 of 4 to 7 ms without archival.

| p90 / p99, ms | 20 ms | 100 ms |
|---|---|---|
| Requests of 1 ms of transfer | 16 / 27 | 48 / 84 |
| 4 MiB requests, and backoff after a stall (not measured apart) | | 3 / 48 |
| **Also: an unknown disk is measured within three runs, not three files** | 4 / 17 | 3 / 16 |

Time that a thread waits for a CPU is subtracted, or a busy machine would look like a stalling disk.

## Where archival pauses

The share first paused archival between any two requests. A customer read in such a pause costs the run a new access.
Pausing mostly between runs cut the accesses of archival's reads on `lab-disk-bound` from 40,100 to 21,800, for 8% more
bytes; that run also had three times the concurrency.

Before the scheduler knew disks, that scenario committed nothing for four minutes, because all tasks took turns on each
disk and timed out together. A disk now serves its oldest task first. That was not measured by itself.

## The gateway's cache

It does not flatter the disk figures. On `lab-hard-disks` the disks served 10,015 reads for 10,004 requests after
archival. With `cache_memory = "0"` the job took 1.38 times its bound, as with it.

## CPU

Node CPU seconds per GB archived, on 24 nodes with 16 MiB blocks on tmpfs, under `perf`, one run each:

| | User | System |
|---|---|---|
| 683996b | 3.1 | 5.2 |
| **One copy per byte read, AVX2 for XOR** | 3.0 | 5.1 |
| Also reused run buffers (8b6592f) | 2.8 | 5.1 |

That is no gain. The kernel takes 63%: reading tmpfs 13%, deleting files 11%, sending 11%, page faults 10%
and waking 6%. TLS takes 11%, and checksums, fingerprints and folding 8%. Those last two, about 1.6 s, are the roofline.
Reusing buffers should have removed the page faults, but only cut them to 8% in a 10 s job, and kept 64 MiB per disk.

## Redirecting reads

`lab-hard-disks`, seed 7305, two runs side by side: p99 during archival was 36.9 ms with `redirect_reads` and 37.5 ms
without, which is within the noise. Archival took 35,600 accesses against 39,500.

## 24 machines with capped disks

`machines-capped-disks`, seed 4417, one run: one core per machine, 150 requests/s and 200 MiB/s, no declared speeds.
35.9 GiB took 45.4 s, or 35 MB/s per disk. Read p99 was 42.2 ms before and 42.0 ms during, and no read failed. The
checker was not run. The node processes used 4.4 CPU seconds per GB, reads included. The earlier figure of about 14 is
from another setup, and 683996b was not run on these machines.

## Open

The only lab run with undeclared hard disks (seed 7304) met an overloaded machine: 2.62 times the bound, 4.03 bytes read
per cold byte and a client p99 of 2 s. At the disks p99 was 25 ms. It has to be repeated on a quiet machine.

## Write caches and I/O priorities

`sync_file_range` returns when the drive's cache has the bytes. Background writes could therefore fill that cache, and a customer read would wait for all of it at the next `fsync`:
about 0.3 s for a parity of 64 MiB. A sync after each request would bound that, but adds a journal commit of about two accesses to each. Instead the queue takes a hard disk to be busy with background work
until the platter can have taken the write, plus the time of the reads in between. That costs nothing on a drive without a cache. It assumes that an idle drive empties its cache, and has a unit test but no measurement on a real drive.

The threads no longer set I/O priorities. The default schedulers see only the class, and all six were best-effort. The idle class would make a request wait up to 10 s under load, which breaks the floors and looks like a stall.

## The sizes in use

| Access time | Background request | Run: consecutive requests to one file |
|---|---|---|
| 2 ms or more | What transfers in one access time: 1.6 MB at 8 ms and 200 MB/s | Eight requests, up to 16 MiB |
| 50 µs to 2 ms | 4 MiB | One request |
| Less, or no thread sleeps | 512 KiB | One request |

Runs shrink when `[node] disk_buffer_memory` runs low. Background reads use `O_DIRECT` where it exists, and verify a kept replica while
folding it. A customer's range takes one access (three in format 1), through the page cache and without read-ahead.

A virtual disk stalls at its provider's limit. If background reads sleep too long and customers have read in the last 5 s, the queue spaces out
background requests, at most to 16 ms plus 100 MB/s each. The spacing decays within about a minute.

## The rules in use

A hard disk thus has one background request in flight, and a read waits for that one at most. A write counts until the platter can
have taken it, even if the drive's cache answers sooner. Within a class the oldest task goes first.

Archival is charged the measured or the declared time of its requests, whichever is more. In a 5 s window it can exceed its share by 8%
and one request. A request that hangs delays the next by 5 s at most.

A customer's copy goes to a random disk, weighted by free space. A parity or a repaired copy goes to the disk with the least work of running
tasks for its free space.
