# Batched lookups, and the cost of a request

## Problem

A GET of 4 KiB had a flat profile: in the gateway, 39% kernel, 11% Asio, and nothing else above 3% but the wakeups (15%). `meta` cost more
than the gateway or the node. Every thread woke for one message and ran it on cold caches, so the lever is fewer messages, not faster code.

## Design

`LookupObjectsRequest` carries up to 32 lookups, which share an RPC, a read quorum and a snapshot. Lookups that arrive soon after a batch has left
share the next, and wait at most 1 ms, or [half a long round trip](scaling-of-groups.md#hedges-kept-a-group-saturated); the first version had [one batch in flight](#the-cost-on-an-idle-machine). A batch is sent after each of its lookups arrived, so they stay linearizable. The worker
that finds nothing in flight sends for all; an idle gateway changes no thread. It needs cluster version 3.

Reasoned, not built: a batch for each worker is an eighth of the size; a thread for lookups adds two switches at low load; sending everything to
one voter for 10 ms shares the quorum without a new message, but gains nothing once many gateways keep all voters busy.

## Results

16 nodes, five gateway threads, 32 connections, plain HTTP, tmpfs. One run each, on a machine with a load average of 60 to 130, where every
build costs about half more CPU than on an idle one. Cells are CPU seconds per GB of `meta` + nodes + gateway.

| | ad20390 | Shared pool and packer, pooled buffers, and the new TLS records and node reads | Also batched lookups and `ClientStream` |
|---|---|---|---|
| GET 4 KiB | 92 + 59 + 73 | 82 + 54 + 67 | **32** + 45 + 48 |
| GET 256 KiB | 2.3 + 2.9 + 2.7 | 1.7 + 1.9 + 1.8 | 0.8 + 1.9 + 1.7 |
| GET 4 MiB | 0.34 + 1.53 + 1.51 | 0.30 + 1.20 + 1.10 | 0.21 + 1.15 + 1.09 |
| PUT 4 KiB | 378 + 110 + 90 | 280 + 49 + 73 | 275 + 49 + 72 |
| PUT 256 KiB | 12.0 + 9.2 + 7.0 | 9.7 + 6.1 + 5.2 | 10.2 + 6.7 + 5.6 |
| PUT 4 MiB | 3.1 + 6.4 + 5.1 | 3.6 + 5.5 + 4.5 | 2.7 + 4.6 + 3.5 |

`ClientStream` replaces Beast's streams: one timer for a connection instead of one for each operation, a body of known length read in place,
and HTTPS through `TlsSocket`. Its share of the gateway's gain was not separated from the batching's. One HTTPS stream of 512 MiB cost the
gateway 1.5 to 2.1 s/GB for a GET and now 1.0 to 1.2; a PUT 5.3 and 5.8, and now 4.1 and 4.8.

The shared packer has a cost: 32 connections made 2,270 PUTs/s of 4 KiB before, and 1,460 and 1,860 after, because a write waits for the one
append in flight. It needs two thirds of the CPU time.

On that machine one stream went from 548 to 728 MB/s for a GET, from 147 to 210 for a PUT, and from 64 to 128 when decoded.
At a load average of 150 the same were 505 to 405, 124 to 154 and 79 to 99: with no idle core, spreading a GET costs time. The busiest thread of a
decoded stream was 74 to 89% busy and is now 30 to 42%. Its goal of 400 MB/s needs a run with eight idle cores, at 20 s/GB for all roles, and is not shown.

## What stands in the way

- Small PUTs: two thirds of the time is in `meta` and etcd, for each log entry.

## The cost, on an idle machine

ad20390 against c78591c, alternately, on 32 cores: a default `cluster up` in memory, 32 connections, 4 KiB objects with Zipf 0.8, and `s3_benchmark`.

| | ad20390 | c78591c |
|---|---|---|
| GETs/s | 18,437; 17,072; 17,483 | **11,286; 11,850; 12,220** |
| GET p50, ms | 1.70; 1.83; 1.78 | 2.78; 2.64; 2.56 |
| PUTs/s | 3,638; 3,356; 3,034 | 3,458; 3,737; 3,882 |
| PUT p99.9, ms | 15; 17; 18 | **35; 30; 64** |

So small GETs cost less CPU, but a closed loop gets a third fewer of them. The cause is not isolated. A lookup waits up to 1 ms for the batch in flight, and the
median rose by 0.9 ms, so the next thing to try is several batches in flight.

The shared packer did not slow the jobs, in two pairs on one seed: lab-real-night took 112.1 and 114.3 s against 118.1 and 116.6 s, and lab-photos 68.3 and 68.1 s
against 69.1 and 68.3 s. The median PUT of lab-real-night rose from 41 to 55 ms.

## Several batches in flight, and the read beside the lookup

Timing the lookups confirmed the suspect: they took 1.8 of a GET's 2.8 ms, and one alone takes 0.7 ms. Two changes were built.

- **Spacing.** A batch may start a fixed time after the previous one, whatever is in flight. The next arrival checks that, so it needs no timer.
- **A speculative read.** The gateway remembers where 131,072 recently read objects were, and reads up to 256 KiB from there while the lookup is
  pending. It uses the bytes only if the lookup names the same range of the same block. Those never change, so nothing needs a lease.

`compare_s3.py --rows 'get-4k$'` on 32 otherwise idle cores; 20,000 objects with Zipf 0.8. The third round of the new version waited 280 s for
the host's processors; the others 1 to 37 s.

| Version | GETs/s | CPU µs per GET; of which `meta` (first round) |
|---|---|---|
| ad20390 | 17,734; 17,536; 17,336 | 714; 229 |
| One batch in flight | 10,957; 11,940; 8,724 | 544; 112 |
| With the speculative read alone | 11,977; 12,742; 7,816 | 566; 106 |
| With a spacing of 200 µs alone | 15,975; 14,190; 8,599 | 557; 133 |
| Both, 400 µs | 15,919; 14,939; 8,232 | 542; 106 |
| **Both, 200 µs** | **17,860; 17,444; 18,541** | 574; 132 |

I expected the speculative read to do most of it. It gains 7 to 9% alone, because a node answers from memory in a fraction of the lookup's time, and only for keys that are
read again within a minute. The spacing gains 20 to 45%. On a busy machine, batches without any spacing cost `meta` over twice the CPU time.

A fixed spacing would keep the batches small just when `meta` is saturated. A fifth of the round trip was tried next, and on eight overloaded cores cost `meta` 237 and 266 µs
a GET at 4,600 and 3,900 GETs/s. The product uses the round trip squared, divided by 5 ms: 200 µs at 1 ms, and the full wait from 2.2 ms on. It cost 170 µs at 4,900 GETs/s.

The first speculative read reported every absent copy as bad, so a test with overwrites logged 1,780 false warnings in 34,000 requests. An absent copy now ends such a read silently,
and the ordinary read that follows reports it if the lookup still lists it.

One stall of all 32 connections decides the p99.9 of 20,000 PUTs. The write pool and the key cache became one for the process, and the pool now
[opens several writes at once](write-path.md#two-transactions-per-put). After both, p99.9 was 23, 19 and 21 ms against 50, 40 and 32 ms for ad20390. They were not measured apart, and
this cluster differs from that of the previous section, where ad20390 had 15 to 18 ms.
