# Buffers from disk to socket

## Problem

Archival cost twice its roofline in CPU time, and 40 nodes on eight cores were short of it. Each 4 MiB run was read into a transfer buffer,
copied into a new string, and passed over again for its checksums, its CRC and four times for its fingerprint, each time from memory. Nodes faulted in
1.1 to 1.8 new bytes for each archived byte.

## Changes, and what each gains

28 nodes on 12 cores of an otherwise idle virtual machine (AMD EPYC), tmpfs, 25 and 10 Gb/s at a share of 0.3, two batches of 300 blocks of 16 MiB. The
versions alternated, three times each. Figures are CPU seconds of all roles per archived GB: the median and range of six batches. Each row includes those above it.

| Version | s/GB | Gain by itself |
|---|---|---|
| 0.2.1 | 9.25 (8.85-12.35) | |
| Pooled RPC payloads and [vector AES](tls-records.md) | 7.30 (6.81-8.31) | 1.95 |
| The fingerprint in one pass over a ring of 2 KiB | 7.03 (6.05-7.68) | 0.27, within the noise |
| Chunks are verified, digested and moved together in the pooled buffer that the disk fills; writes gather their cells | 6.17 (5.85-6.59) | 0.86 |
| Runs of 512 KiB on a device that answers within 50 µs | 5.77 (5.33-6.04) | 0.40 |
| A step folds 4 KiB of each input at a time; also the node table and several customer loops | 5.50 (4.87-5.99) | 0.27, within the noise |

| The first and the last version | 0.2.1 | New | Ratio; the target is 0.55 |
|---|---|---|---|
| Archival, as above | 9.25 | 5.50 | **0.59** |
| Archival of 8 MiB blocks, 48 nodes, uplinks of 600 Mb/s (three runs) | 11.2 (10.9-12.2) | 7.7 (7.4-8.0) | 0.68 |
| Rebuilding a lost node's pieces, with 2 s of idle detection (six runs) | 50.4 (48.0-55.5) | 35.5 (32.2-38.7) | **0.70** |

## The pool

jemalloc also reuses memory, but for each arena, and a node's buffers pass between threads. The pool has one list for each size, four sizes to a doubling, and returns
the buffer that was freed last. It holds at most 64 MiB, and frees what stays unused for 5 to 10 s. Faults fell to 0.1 bytes per byte in the second batch.

Buffers of 2 MiB or more are in huge pages, because the kernel splits a direct read into many small pages. That first made things worse: clearing new huge pages took 25 to 33% of the nodes' time,
probably because a virtual machine's host has to back them first. Smaller *requests* into the same 4 MiB runs left that cost in place. Short *runs* removed it, so they are used where an access costs nothing.
On flash and hard disks, a node pays it once as its load rises.

The cells of format 2 interleave 12 bytes of checksums with each chunk. Scattering them with `preadv` would avoid any move, but `O_DIRECT` forbids it. Moving each chunk down right after
its checksum, within the L1 cache, is 1% of the profile and serves every read.

## What stands in the way

The nodes' profile before the last row, on a busy machine:

| Kernel: reading tmpfs | Deleting from it | Writing to it | TCP | AES-GCM | Fold and XOR | CRC, fingerprint | Copies and fills | Other |
|---|---|---|---|---|---|---|---|---|
| 22% | 19% | 7% | 11% | 7% | 9% | 4% | 5% | 16% |

Nearly half is tmpfs, much of it in the locks of the page allocator and the LRU lists. A real disk moves those bytes by DMA; that was not measured. The copies that remain are into a flow's
send queue, which keeps plaintext for resuming, and into an output's run.

On slow links, wakeups take over. A write of 57 KB costs four `epoll_wait`, two `timerfd_settime`, three `TCP_INFO` samples and almost four context switches, and the event loop is
over a fifth of the profile. Fewer and longer frames would help; that is a trade against the [pacer's allowance](pacing.md).

## The limits in use

A task's buffers do not depend on the block size. From half of `task_memory` on, new tasks get smaller ones; at the limit they are refused,
and their stripes planned again. Flows also keep their unacknowledged bytes, and 1 MiB or more in the receiver's socket. Customer writes hold at most 32 MiB plus one
request per connection, and read responses 4 MiB per connection, or one larger response.
