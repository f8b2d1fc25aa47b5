# Archiver scale

## Problem

Julebrook needs 83 stripes/s. The goals are three times that at 2,400 nodes, 1,000 stripes/s at
10,000 nodes beside 1,000 block writes/s, and a first stripe within 60 s for 18 million blocks.
The first is met, with 332 stripes/s. **The second is missed:** two runs at 10,000 nodes reached 238
and 314 stripes/s over the job (380 and 419 between start-up and tail), beside 864 and 548 writes/s.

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

What would reach 1,000 stripes/s, none of it built:

1. The per-rack agents of the design. A stripe would then cost the engine's thread a few messages, not
   45 coroutines.
2. Rates that cover a whole chain inside a rack, so that a change is one message, not one per hop.
3. A cheaper commit. The metadata writer's main thread is at 65% at 200 stripes/s and 1,000 writes/s,
   so it is the next limit.

## First stripe

Listing and pricing 18 million blocks first would take minutes. A job therefore starts with a
segment of 250,000 blocks, and prepares each further segment, eight times larger, while the previous
one runs. 250,000 blocks are enough for two-core stripes on 60 racks (1,770 rack pairs). Each segment
is priced by itself and drains before the next starts, which costs about one stripe's duration; a last
pass groups the remainders.

The first stripe of a 280,000-block batch on 10,000 nodes started after 11.2 s, and the job crossed
one segment boundary. The work before the first stripe does not depend on the blocks after the first
segment, so I project the same time for 18 million. That batch was not loaded: the benchmark writes
only 3,000 to 5,000 blocks/s.

A selected block takes 84 bytes in the archiver's table and 20 in the engine, plus the engine's
per-stripe state.
