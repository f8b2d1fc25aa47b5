# Archiver scale

## Problem

Julebrook needs 83 stripes/s. The goals are three times that at 2,400 nodes, 1,000 stripes/s at
10,000 nodes beside 1,000 block writes/s, and a first stripe within 60 s for 18 million blocks.
The first and the third are met. **The second is missed**; "Second round" has the current figures and the
remaining limits. The sections before it describe the first round, which ended at 332 stripes/s with 2,400
nodes, and at 238 and 314 beside 864 and 548 writes/s with 10,000.

`archiver_benchmark` drives a real archiver and five real metadata members with stub nodes over TLS.
Stubs answer each task after the time that its grants imply. Their uplinks are 40 Gbit/s, so that the
links are not the limit. Figures are single runs with the metadata on tmpfs and, unless marked,
everything on one 8-core virtual machine. A rate is stripes over the whole job, start-up and reclaim included.

## Rate at 2,400 nodes

| Change | Stripes/s | Note |
|---|---|---|
| Heartbeats on the main loop | 11 | Collapsed, on an overloaded machine; see leases.md. |
| Lease thread, purges batched across nodes | 126 | No aborts, but 5,086 attempts in flight and status replies seconds late. Shared the machine with another run for its first 20 s. |
| + attempts limited to 750 while the loop lags, task requests built once, rate changes batched per node | 154 | These three were measured together. Peak memory fell from 652 to 359 MB. 67 requests per stripe. |
| + rates redistributed at most every 2 s while the loop lags | 179 | About 50 requests per stripe. |
| The same with `glibc.malloc.mxfast=0` | 182 | Wrong guess: `malloc_consolidate` is 5 to 8% of the profile, but disabling fast bins gains nothing. |
| The same with jemalloc preloaded in all processes | 237 | The allocator falls from about 30% to 10% of the main thread. Without the previous change: 154 to 192. |

At 10,000 nodes the 179 version reached 138 stripes/s beside 415 block writes/s. The lease thread
takes about 65% of a core, and the metadata writer's main thread is at 91%, with 10,000 heartbeats/s.

## Allocator and I/O threads

At 250 stripes/s the one machine was 76 to 86% busy, and the five metadata members took four of its
cores. From the third row on they therefore have a second machine. "Sustained" is the rate between
about 10% and 90% of the stripes.

| Change | 2,400 nodes: stripes/s, sustained, writes/s | 10,000 nodes |
|---|---|---|
| Before, measured again | 169, -, 812 | 138 (above) |
| [jemalloc](allocator.md), linked | 201 and 196, 238 (first run), 877 and 998 | 182, 206, 768 |
| + metadata on a second machine (no change of code) | 223, -, 997 | not run |
| **+ TLS, serialization and sockets of node requests on two threads** | **331 and 333, 418 and 455, 997** | **238, 380, 864** |
| + rates redistributed every 8 s instead of 2 s while the loop lags (rejected) | 360, 496, 997 | not run |

- The linked allocator gained 17%, not the 32% of the preloaded run above. I did not find out why.
- The threads gained 49% and cost 26% more CPU for the job. The kernel and OpenSSL fell from 31% to 7%
  of the main thread, which is still the limit at 2,400 nodes, at 84% busy and 45 requests per stripe.
- The longer interval removes only 7 of those requests. It would also apply to a starved lab machine,
  where rates matter more than messages, so 9% was not worth it.
- A later run at 10,000 nodes, with batched metadata queries and a newer scheduler, had no tail: 314
  stripes/s, 419 sustained, but only 548 writes/s. Archival takes the writer's time from customer
  writes, and nothing gives them priority.
- In the first run at 10,000 nodes, 13 s of the 101 s pass before the first stripe and 21 s go to the last nine. A stub
  acknowledges a higher rate but keeps its first one, which probably makes that tail. No thread of the
  leader is saturated (main 77%, leases 74%), and the writers fall behind, so the metadata writer is the
  likely limit. On one machine its main thread was 59% busy at 240 stripes/s, with 28% of that in RocksDB,
  14% in the three stacked `std::map` write buffers and 12% in the `memcmp` calls of both.

## Where the time went before that

I expected 25 requests per stripe at 25 us each. It is about 50 at about 90 us, all in. Roughly half
are tasks, report collections and deletes, and the rest are rate changes. The profile of the main
thread is flat: 30% allocation, 15% kernel, 4% the engine's `Poll`, 4% compiling plans, and the rest
coroutine, RPC and protobuf overhead. So planning is not the limit; the fan-out of one thread is.

What I expected to reach 1,000 stripes/s after the first round:

1. The per-rack agents of the design. A stripe would then cost the engine's thread a few messages, not
   45 coroutines.
2. Rates that cover a whole chain inside a rack, so that a change is one message, not one per hop.
3. A cheaper commit. The metadata writer's main thread is at 65% at 200 stripes/s and 1,000 writes/s,
   so it is the next limit.

## Second round: 10,000 nodes

The benchmark now bulk-loads the metadata, its stubs follow rate changes, and a write's latency counts from
when it was due. Writes come from 250 clients with two transactions each, so they reach 1,000/s only while a
transaction takes under 125 ms. Rates are sustained ones, between 10% and 90% of the stripes. Each is a single
run with 240,000 blocks, the first with 600,000. The five metas have one 8-core machine, and the archiver and
the stubs another. Other changes to the scheduler and to the records landed between the rows.

| Change | Committed/s | Reclaimed/s | Writes/s | Own effect in the profile |
|---|---|---|---|---|
| Start | 391 | 266 | 196 | Writer's loop 73%, leader's 89% |
| Hashed write buffers, cached node records (and input pins, +20 writes and 30 reads a stripe) | 459 | 330 | 367 | The ordered maps had been 28% of the writer's loop |
| Callbacks for node requests; the writer appends while it applies; four threads apply an entry | 509 | 471 | 369 | Measured together |
| Dry runs fetch the keys of large transactions; no lookup before a commit; fewer copies of requests | 585 | 517 | 622 | RocksDB reads fell from 38% to 8% of the writer's loop |
| A new scheduler (no change here) | 549 | 479 | 635 | `Poll` 42% of the leader's loop |
| Polls 15 us per attempt apart; 24 batches in flight, not 8 | 772 | 297 | 334 | `Poll` 27%; commits starve the rest |
| Bulk transactions wait while followers lag; 16 purges in flight | 615 | 539 | 384 | |
| The same with 96 KiB of bulk per entry, not 512 (rejected) | 434 | 394 | 831 | |
| 256 KiB, and two of the metas moved to the archiver's machine | 633 | 550 | 708 | |
| **The same, with bulk transactions held back while an entry is encoded** | **640** | **601** | **1,015** | 30 entries/s, not 22; 1,000 to 1,600 attempts in flight |
| The same, with the admission limit falling at a loop delay of 80 ms, not 20 (rejected) | 705 | 557 | 880 | 6,000 in flight |

From the fourth row on the metas' machine is 77 to 82% busy, and in the last two the archiver's is 88% busy, so
the rows mostly divide 5 to 8 MB/s of log differently. In the chosen one the writes kept their rate but ran 1.3 s
behind their schedule. The same code on 16 cores of one busy machine reached 710, 596 and 779.

### Roofline

A stripe is about 160 mutations and 11 KB of log, half of them for its 20 tombstones; a write is 28 mutations.
The goal is thus 190,000 mutations/s and 13 MB/s. Debian builds RocksDB with assertions and sync points, and
an insert takes 4.6 us, so one thread stops at 217,000/s. With flushes and compactions a member spends about
9 us per mutation: 9 cores for five members, before the writer's own 2 and etcd's 1. The leader and the stubs
need another 7. One entry at a time goes through etcd, at 60 to 70 ms per MB under this load, which allows
about 15 MB/s. So the goal needs about 20 cores and still leaves the log no margin.

Next would be fewer mutations: one record for a stripe's tombstones, pins inside the block record, and no
binding of reserved copies. They change stored formats or the commit protocol. On the leader, a stripe is
still about 43 requests.

### What did not help

| Tried | Result |
|---|---|
| Huge pages for all processes | 482 committed/s against about 530 with the earlier stubs, and 2.4 GiB in the leader against about 1.3 |
| Memtables of 16 and 256 MiB; no concurrent inserts; no compression above the last level | 4.3, 6.2, 4.9 and 5.4 us per insert against 4.6, in a microbenchmark; 16 MiB more than doubles the background work |
| Linking RocksDB statically | 4.1 us; the archive has the same assertions. Not adopted |
| Fewer batches in flight, to shorten the writer's pauses | Capped the rate: each stripe needs two opens, and 256 in flight at 200 ms allow 640 stripes/s |

Wrong guess: that the writer's event loop was the limit. Once it had slack, the rate stayed, because encoding,
etcd and the apply ran in series and every step waited behind a burst of transactions.

## 1,000 nodes restarting at once

2,400 nodes hold 18 million blocks, 22,500 copies each, beside 1,000 writes/s and 2,000 lookups/s on 16 cores.
Each restarted stub opens its own connections, registers, lists its copies and reports. A node with 500,000
copies has one page in flight too, so I project the same latencies for 22 times as long.

| | All reconciled after | Lookup p50, p99, max | Write p50, p99, max | Failures |
|---|---|---|---|---|
| No restart | | 3, 14, 41 ms | 21, 42, 63 ms | 0 |
| First measurement | 9.4 s | 46, 223, 404 ms | 553, 945, 979 ms | 0 |
| Scans avoid the writer and have their own threads | 6.3 s | 70, 245, 374 ms | 317, 764, 826 ms | 0 |

Both rates held throughout. The change did not help lookups, so their delay is not the queue of the thread pool;
I did not profile it.

## First stripe

Listing and pricing 18 million blocks first would take minutes. A job therefore starts with a
segment of 250,000 blocks, and prepares each further segment, eight times larger, while the previous
one runs. 250,000 blocks are enough for two-core stripes on 60 racks (1,770 rack pairs). Each segment
is priced by itself and drains before the next starts, which costs about one stripe's duration; a last
pass groups the remainders.

With 18 million blocks loaded and 10,000 nodes, the first stripe started after 11.9 and 11.6 s. The first run
then idled for over 40 s at the end of the first segment: listing 2 million cold records takes longer than
archiving 250,000 at 550 stripes/s. A segment now ends with what has been listed once the links are idle, and in
the second run the boundary cost about 10 s. The leader's peak memory was 1.6 GiB after 100 s, with 1.08 million
blocks listed. The job was not run to its end. It sustained 384 stripes/s beside 574 writes/s on 16 saturated
cores, where each member's compaction took most of a core.

A selected block takes 84 bytes in the archiver's table and 20 in the engine, plus the engine's
per-stripe state.
