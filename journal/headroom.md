# What breaks first at four times the size

## Problem

The goal is 10,000 nodes in 250 racks, 300 gateways, and 1,500 stripes a second beside customers and a rebuild. A night of 5 PB needs 460.
**It is missed:** the archiver commits 500 to 650 a second, and 250 beside a rebuild. [The model](model-shards.md) runs that night and meets its window.

## Method

`benchmarks/headroom.py` runs a real archiver and real metadata groups. **The nodes are stubs,** the gateways only follow the node table, and the
customers send 1,000 block writes and 2,000 lookups a second to the metadata. Everything shares one otherwise idle machine of 32 cores.
Its processes may open 20,000 files, and the archiver needs three for each node, so the runs have 6,400 nodes in 160 racks.
Each row is one run of 35 to 45 s at 9bfc496f. Rates are those between 10% and 90% of the stripes; loop time is the CPU time of the main thread over the whole run.

| Groups | Beside the job | Lowest limit in flight | Committed/s | Reclaimed/s | Rebuilt pieces/s | Loop: busy; ms a stripe | Metas' cores | Write p99, ms | Load average |
|---|---|---|---|---|---|---|---|---|---|
| 1 | | 750 | 654 | 582 | | 86%; 1.5 | 10.2 | 355 | 20 |
| 3 | | 750 | 507 | 478 | | 67%; 1.6 | 13.4 | 287 | 35 |
| 3 | 300 gateways, a lost rack | 750 | 252 | 239 | 795 | 63%; 3.0 | 14.0 | 141 | 36 |
| 3 | | 3,200 (rejected) | 716 | 676 | | 74%; 1.3 | 13.6 | 387 | 40 |
| 3 | 300 gateways, a lost rack | 3,200 (rejected) | 386 | 253 | 228 | 64%; 2.3 | 13.8 | 1,572 | 45 |
| 3 | Huge pages in all processes | 1,600 (rejected) | 540 | 524 | | 67%; 1.4 | 13.1 | 580 | 43 |

No attempt and no customer request failed. With three groups the machine was 80% busy, so these rates are lower limits for separate machines.
Version 0.1.0 was measured at 1,117 a second with 10,000 stubs and no lookups. It was not run again here, so a regression since then is **not ruled out**.

## What breaks first: the archiver's loop

1,500 stripes a second allow 0.67 ms of the loop for each, and it takes 1.3 to 1.6. With one group the metadata writer is next, at 82%; with three its busiest thread is at 47%.
The loop has no hot spot: on the idle machine no function has over 4%. With callers, on a busy one:

| Part | Share |
|---|---|
| `BatchEngine::Poll`, of which planning waiting stripes again is 9 points | 20% |
| Handling the nodes' responses | 15% |
| Compiling plans, and charging and sending their tasks | 10% |
| Ending an attempt, nearly all of it destroying its messages | 7% |
| Calls of the metadata | 3% |
| Passes over all nodes (directory, damage) | 4% |
| Coroutines, timers, reclaim, the kernel and smaller items | the rest |

So planning on other threads could give at most a quarter more. The goal needs the life of an attempt, from compiling to the commit, on several loops, with
only admissions, rates and flow ends passing through the ledger's. The ledger's loop would keep about a quarter of today's work, or 0.4 ms a stripe. The obstacle is that
`ControlChannel` charges every message to windows that all attempts share, and that the cap depends on the order of confirmations and session ends. **That is not built.**

## What did not help

- **A higher limit in flight** (8f877309). When the loop lags, the limit falls to 750 attempts, which last at least 1.3 s each. That looked like the cause, since the loop
  was a third idle. Half an attempt for each node gains 41% for a job alone. But beside a rebuild it takes 71% of the rebuild's rate and makes
  writes eleven times slower, and at a load average of 117 it failed 1,400 attempts where 750 failed none. Archival should yield, so it was removed.
- **Not planning waiting stripes again while the loop lags.** Two runs each way on a busy machine showed no gain in loop time (2.7 and 3.0 ms against 2.7 and 2.0). Not kept.
- **Wrong guess: reclaim cannot keep up.** It ran at half the commit rate with two groups, because the stubs never reported their disks as compared, so
  groups other than the root rightly kept the spares. The stubs also failed the backfill of manifests for ever. That showed that
  `ManifestBackfill` scans all nodes after each one's pass: 2% of the loop, and only for nodes from version 0.1.0.

## Raising each load

| Load | Up to | What happens |
|---|---|---|
| Stripes | Links for about three times the loop's rate | The limit in flight refuses admissions. Pending deletes stay level at 20,000 to 70,000, and customers keep their rates. |
| Nodes, at the metadata (`membership_scale.sh --busy`) | 10,000 with 300 gateways; 19,000 with 30 | Nothing breaks. The writer's loop is 17% and 22% busy, and all gateways know of a silent node after 3.1 and 3.2 s. |
| Nodes, at the archiver | 10,000, with 20,000 descriptors | **It logs `Too many open files` and accepts no connection, job control and metrics included, for as long as the nodes stay.** [Sizing](../docs/sizing.md) states the need. systemd's default allows 524,288. |
| Gateways | 2,400, with 1,000 nodes; load average 44 to 87 | Nothing breaks: the writer's loop is 11% busy, and detection takes 3.4 s. |
| Requests (`overload.py`, real nodes on four cores; load average 80 to 106) | 600 and 2,400 a second, with a pause of 10 s | Goodput is back after 1 s and 12 s. |
| The same without a pause or a job; load average 55 | 9,600 a second from 24,000 clients that retry | 1,450 to 7,350 a second are served in time. Of 39 requests of a separate client, one was cut off and the slowest took 1.1 s. In the 3 s after the load, none took over 10 ms. |

With its six client processes, `overload.py` reports no goodput at all for the last load. That is the clients' own collapse: the separate client got all 92 answers meanwhile. The row has 20 processes.
