# Packers in the workers

## Problem

One gateway made 19% fewer PUTs of 4 KiB on 512 connections than ad20390, 30% fewer of 256 KiB, and 11% fewer GETs of 4 KiB. [Parallel commits](s3-peers.md#parallel-commits) had not helped.

## Where the time went

A write of 4 KiB waited 1.5 ms in the packer's queue, 4 to 6 ms for its append and 9 to 11 ms for its commit; one of 256 KiB 0.6, 5 and 9.5 ms. The packer's thread took 25 µs a write, so it was half busy,
and so was the metadata writer's loop. No stage was saturated: the closed loop paid for waiting in bursts at each of them.

## Options

The rows of `compare_s3.py` on 32 otherwise idle cores; requests/s of three alternating runs, then the median CPU time in µs. Each variant was a set of environment variables in one build, which is not kept.

| First build, af7c7f7 | 4 KiB, 512 connections | 256 KiB |
|---|---|---|
| ad20390 | 24,974; 24,835; 24,296: 422 | 2,181; 2,173; 2,104: 6,311 |
| One packer | 19,772; 18,772; 19,432: 346 | 1,876; 1,749; 1,756: 5,042 |
| No dry run of the commit in `meta` | 18,067; 18,092; 18,116: 357 | 1,845; 1,797; 1,766: 5,059 |
| Eight transactions in flight | 19,139; 18,509; 19,100: 369 | 1,808; 1,754; 1,909: 5,311 |
| Also smaller batches, each in its own block | 20,812; 20,977; 21,428: 402 | 2,026; 2,104; 2,034: 5,674 |

| Second build | | |
|---|---|---|
| ad20390 | 23,775; 26,173; 23,296: 436 | 2,010; 2,278; 1,953: 6,474 |
| One packer | 19,330; 21,094; 16,525: 358 | 1,770; 1,920; 1,536: 5,064 |
| A packer in each worker, after 16 MiB | 19,846; 22,992; 18,633: 468 | 1,844; 2,037; 1,717: 6,213 |
| After 4 MiB | 22,077; 23,404; 19,600: 425 | 2,062; 1,983; 1,702: 5,919 |
| **Also a second append sooner** | 21,482; 23,347; 19,387: 435 | 2,172; 2,235; 1,921: 6,233 |

**Wrong guesses:** the dry run, which gained 17% on an overloaded machine and lost 7% on an idle one, and stalls while blocks are opened, which the stage times did not show.

So a worker packs a bucket by itself from about 900 writes or 32 MiB a second on. Such a bucket fills its blocks in any case, and all others keep the one packer, with its fuller blocks and half of
ad20390's CPU time. **The cost:** at such rates a PUT takes a fifth more CPU time than with one packer, so the goal of half the peers' time for 256 KiB is further away.

Two changes followed, and were not timed apart: in a small cluster a worker's packer sends on its own connections, and the pool holds up to 256 open writes.

| Final run | 4 KiB, 512 connections | 256 KiB |
|---|---|---|
| ad20390 | 25,770; 24,091; 24,515: 425 | 2,210; 2,106; 2,135: 6,189 |
| 5e90c68 | 24,063; 22,880; 23,188: 442 | 2,046; 2,033; 2,027: 6,250 |

**Both stay 5% behind.** The cause is not isolated. These rows last two seconds, of which the first part goes through the one packer, and an upload's transaction does more than in ad20390.

## Lookups and decoding

| Spacing of lookup batches, for a round trip `t` | GETs/s of 4 KiB | CPU µs |
|---|---|---|
| ad20390, without batches | 17,724; 17,601; 17,474 | 706 |
| `t` x (`t` / 5 ms) | 16,301; 15,469; 16,946 | 593 |
| `t` x (`t` / 5 ms)³, at least 200 µs | 17,726; 17,131; 16,869 | 610 |
| **The same, at least 100 µs** | 19,408; 20,350; 20,922 | 607 |

A worker's decode memory held four of a stream's eight slices. A decode now borrows from the idle read-ahead memory, so the total is unchanged. **The gain is not shown:** the idle runs read
extents of 4 MiB, which have only four slices, at 228 to 237 MB/s with and without it. I first took those for 8 MiB, and the goal for met. A run with 16 MiB extents had no idle machine.

## What stands in the way

Nothing was done about the CPU time of 256 KiB GETs and of 4 MiB PUTs. [Their profiles](s3-peers.md#where-the-time-goes) are mostly the kernel, MD5 and the metadata's log entries.
