# One scheduler

## Problem

Admission in 683996b ([scheduling.md](scheduling.md)) had 24 mechanisms. Most were reactions to one kind of event:
a handover, an early feed, a held attempt, a lower budget, a surplus to reclaim. Repair had a second scheduler whose
grants never grew, and disks were not scheduled at all.

Unless noted, figures are from the model: elapsed / bound on the lab scenarios (2 or 3 seeds), and the geometric mean of
the relative time on 30 generated clusters (seeds 1 to 30, up to 80 racks). Any change moves that mean by about 0.01,
and a single cluster by up to 0.2, because one late stripe on a slow link decides it.

## Credit allocators against the leader's rates

The candidate: the leader admits plans by the bytes queued on each resource, each link hands credit to the flows that
have data ready, and hops buffer 512 KiB. The prototype is in ad62781:
`STRIPELINE_CREDIT_MODEL="QUEUE_S 0.02 EXCHANGES 524288" stripeline simulate SCENARIO --json`. It runs the plans that
the leader's scheduler chose, so it gets their balance free, and its credit messages cost nothing. Seconds, seed 1:

| Design | three-rack | two-rack | fixed-stripes | node-bound | hard-disks | disk-bound |
|---|---|---|---|---|---|---|
| **Leader's rates, in rounds** | 66.2 | 71.0 | 80.2 | 46.6 | 68.4 | 77.4 |
| Credits, 0.3 s queued | 83.9 | 104.3 | 227.4 | 255.5 | 155.3 | 115.0 |
| 1 s | 71.8 | 90.2 | 119.2 | 111.3 | 110.7 | 89.2 |
| 3 s | 68.9 | 74.5 | 93.8 | 62.8 | 75.9 | 78.3 |
| 6 s | 71.0 | 74.4 | 86.9 | 54.3 | 73.6 | 76.7 |
| 12 s | 76.7 | 82.1 | 90.4 | 51.1 | 72.3 | 76.7 |
| 6 s, four exchanges in each 20 ms | 70.8 | 75.5 | 84.6 | 60.0 | 72.5 | 76.7 |

With the best queue for each scenario, credits lose 4 to 10% where links bind and gain 1% where disks do. Short queues
block a plan on any one of its links; long ones multiply the flows and their allowances. A flow also wastes the credit
that only one of its two uplinks gave it. Credits would have let transfers outlive the leader; a quicker takeover
([leases.md](leases.md)) gets most of that. The leader's rates were kept.

## Rounds

Recomputing reservations and speeds from scratch at a fixed pace replaced the reactions. Deleted: the ramp after an idle
time, early feeds and their timeout, the timeout of held attempts, the separate answer to a lower budget, surplus
reclaiming, the aging of blocked lists, solving prices again after a drift, the concurrency formula, solver weights by
price, the overload guard, waiting for a holder, the margin for slow uplinks at grouping, and repair's link claims and
fixed parts.

Named constants in `src/scheduling` (without `wire_cost.h`), `PlanRunner` and `AdmissionLimit` went from 138 to 64, and
lines from 4,346 to 3,391. With the pacer, leases and dispatch, which were not redesigned, constants went from 205 to 140.

| Same planner | three-rack | two-rack | fixed-stripes | node-bound | faults | hard-disks | 1,000 nodes | generated |
|---|---|---|---|---|---|---|---|---|
| Old | 1.180 | 1.275 | 1.289 | 1.655 | 1.678 | 1.268 | 1.401 | 1 |
| Rounds, first version | 1.190 | 1.325 | 1.274 | 1.638 | 1.687 | 1.237 | 1.350 | 0.959 |
| Prices include acknowledgements | 1.188 | 1.279 | 1.272 | 1.625 | 1.733 | 1.233 | 1.360 | about 0.94 |

## Each mechanism removed

Measured later, with recombination and stripe refinement.

| Without | three-rack | two-rack | fixed-stripes | node-bound | faults | hard-disks | disk-bound | generated | Rate changes a stripe |
|---|---|---|---|---|---|---|---|---|---|
| Nothing | 1.196 | 1.151 | 1.280 | 1.643 | 1.652 | 1.242 | 1.454 | 1 | 56 |
| 1. Prices that follow the backlog | 6.753 | 2.056 | 1.647 | 4.368 | 4.795 | 6.016 | 3.210 | 2.609 | 31 |
| 2. Planning waiting stripes again | 1.215 | 1.169 | 1.404 | 1.745 | 1.687 | 1.272 | 1.510 | 1.066 | 57 |
| 3. Speeds above the target | 1.247 | 1.219 | 1.369 | 1.909 | 1.845 | 1.383 | 1.796 | 1.059 | 26 |
| 4. Oversubscribed reservations | 1.311 | 1.220 | 1.303 | 1.753 | 1.688 | 1.255 | 1.495 | 1.020 | 52 |
| 5. Rerouting | 1.230 | 1.140 | 1.309 | 1.750 | 1.661 | 1.286 | 1.454 | 1.016 | 60 |
| 6. Early dispatch of successors | 1.233 | 1.159 | 1.282 | 1.660 | 1.630 | 1.259 | 1.536 | 0.990 | 49 |
| 7. Early start of flows within a rack | 1.308 | 1.205 | 1.280 | 1.661 | 1.625 | 1.283 | 1.454 | 0.997 | 80 |
| 8. Ignoring small changes | 1.191 | 1.174 | 1.274 | 1.649 | 1.643 | 1.245 | 1.440 | 0.996 | 119 |
| 9. Acknowledgements in prices | 1.194 | 1.164 | 1.271 | 1.710 | 1.666 | 1.247 | 1.467 | 0.990 | 56 |
| Waiting for a holder (deleted) | 1.196 | 1.151 | 1.280 | 1.643 | 1.582 | 1.242 | 1.454 | 1.000 | 56 |
| Margin at grouping (deleted) | 1.196 | 1.122 | 1.275 | 1.662 | 1.686 | 1.244 | 1.454 | 0.988 | 56 |

6 to 9 gain nothing on the generated clusters, and are kept for 3 to 9% on lab scenarios or for half the messages. Four
more remain that these runs cannot show: the admission limit under CPU shortage, pricing for a window, the smaller disk
reservation of a late transfer, and grouping across a short outage.

Disks need smaller parts than links: disk-bound took 2.22, 1.92, 1.72, 1.65 and 1.87 with 2, 3, 6, 8 and 16 parts.

## What failed

- **Starting a held transfer at any speed** seemed to take three-rack from 1.178 to 1.123. A speed near zero overflowed
  the model's end time, and the transfer ended at once. With that fixed it gains nothing.
- **Solver weights** by price or by urgency, and serving the longest plans first: all within the noise.
- **Fewer rounds.** On 20 TB of the three-rack night, 40 rounds in a transfer's life give 1.157 and 10 give 1.179, for half
  the CPU time. The old scheduler gives 1.137 there, so rounds cost about 2% on that night; 30 were kept. Deferring
  decreases until the predecessor ends made it worse (1.191).
- **A round interval in proportion to the transfers** made a long batch with few transfers take 500 s to model.

## What only the lab showed

- **Grouping during an outage.** In lab-faults the leader fails while a rack is cut off. Its successor grouped that rack's
  blocks as if they lay only in slow racks, for the rest of the job: 195 s and 4.0 crossings a stripe. Grouping for the
  nodes that are expected back gave 144 s and 3.6. Both on a busy machine, one run each, and the second also has the
  next fix and the quicker takeover.
- **Repair within a rack was counted on its uplink,** since nodes report only their totals, and cut archival there to a
  fifth. Archival now reads repair's grants.
- **lab-three-rack is 3% slower than at 683996b** on a quiet machine (1.21 against 1.17, at a0108ad). In the model no single
  constant gains more than 0.006. With 80 rounds, a lower threshold for changes and a smaller margin it gives 1.182, for three
  times the messages; not kept. [steady-state.md](steady-state.md) has the causes and the fix.

## Left to try

The tail after faults is in [fault-time.md](fault-time.md).

With mixed block sizes the uplinks are granted 87% of their cap and carry 78%, against 92% with equal blocks. Control
messages and the admission limit are not the cause. A short flow keeps its grant until its sender's whole task has ended, so
nodes should report each flow's end. The worst generated clusters (4.0 and 4.8 times the resource bound; median 1.60 of 20)
have very slow racks and faults.

## The thresholds in use

Admission takes a transfer that fits the unreserved budget give or take 15%. Its flows within a rack start at once, and the others are held.
A change of rate idles capacity until it is confirmed, so the scheduler measures that latency. As it grows from 10 to 50 ms, larger changes are
ignored and transfers last up to 2.5 s. A more urgent repair ignores the reservations of less urgent work and has 16 times its weight. Among equals, those on the link with
the longest backlog start first.

These decisions reduce a long backlog (`BatchEngine`, `CandidatePool`, `LinkPricer`, `PlanFitter`):

| Decision | Changes | When |
|---|---|---|
| Order | A stripe waits under the link that limits it most. The longest backlog is served first, and within it the longest stripes. | Each admission |
| Route | A feed comes from another holder, or a parity goes to another rack. | A flow does not fit |
| Plan | A link's price rises exponentially with its backlog, and waiting stripes are planned again. | Continuously |
| Grouping | All waiting blocks form new stripes, if that saves a tenth of the time. | A link lags by 30%, among the last 5,000 stripes |

A price counts a few blocks beyond the backlog, so the last stripes avoid slow links. The link-blind strategies get only the order, and
fixed stripes are never grouped again. If the job has a window, uplinks that are busy for 90% of it carry no moves for read speed.

For slow and stalled machines (`SlowdownEstimator`), where no estimate changes a budget:

| Condition | Response |
|---|---|
| Most recent chains through a rack or node took over 1.2 times their granted time, relative to the cluster's median | That factor multiplies the uplinks' backlog and the price of sending. The slow side becomes the second core rack, and receives few parities. |
| A node is silent, but its session lasts | Chains through it yield their rates, except its own. Stripes that need it wait, and are planned without it after 2.5 s. |
| Near the end, an attempt is expected to outlast a new one by 0.5 s | The stripe gets a *hedge*: a second attempt, on other holders if necessary. The first with verified pieces commits, and the other is aborted. |
| The median chain takes over 1.25 times its granted time | The machines limit the batch. Target speeds rise by that factor, so fewer transfers fit. Hedges wait until three quarters of the attempts have ended. |
| Ready work waits over 20 ms for the CPU of the leader or of most nodes | Fewer stripes are admitted, down to 750 for the leader and 8 for nodes. |

## The responses to failures

| Event | Response |
|---|---|
| An attempt fails | The stripe is planned again after 0.1 to 10 s, and [skipped](../docs/archival.md#skipped-blocks) after 12 failures. Lost leases and cancellations do not count. |
| A failure names a node | Plans avoid it for 1 to 8 s. If it could not create a file, it receives no pieces for 60 s. |
| A holder is down | Stripes are formed as if it were up for its first minute. Plans made without it are redone when it returns. |
| A node restarts after it has verified a kept replica | It verifies the replica again before the commit. |
| A block is deleted | Before its attempt opens, the other nine are grouped again. Afterwards it is [pinned](../docs/compaction.md), and the stripe commits. |
| A cap is too low for one stripe's allowances | The job waits, and its status names the link. |

A chain holds up to four uplinks while it waits for its slowest node.

## The layers in use

A batch ends when its last link does. Three layers keep every bottleneck full and make all finish together. Only the first is needed
for the cap; a mistake in the others costs time. Each recomputes its decisions from the current budgets and the remaining work.

| Layer | Goal | Class |
|---|---|---|
| Grants | The rates on a link never exceed its budget | `LinkLedger` |
| Admission | A link carries few transfers and is never idle | `TransferScheduler` |
| Balance | All bottleneck links have the same time left | `BatchEngine` |

A *transfer* is the flows and disk accesses of one plan. All its flows advance at one *speed*. At its target speed it takes a third (a repair, a sixth) of
its busiest link or an eighth of its busiest disk, and lasts at least 1.3 s.
[`concurrency_factor`](../docs/configuration.md#archive) divides the target speeds; raise it only if single flows do not reach their rates.

The scheduler works in rounds, 30 to 60 in a transfer's life:

1. **Reserve** the target rates of the transfers that will outlast the round.
2. **Admit** waiting transfers that fit the rest, so that a successor is ready when its predecessor ends.
3. **Solve** for the speeds that fill the budgets, by proportional fairness. Decreases go out first, and each increase follows when the
   ledger has room for it.

About 6,000 stripes are planned ahead, as a sample of the rest. They give each link's *backlog*: the time that the remaining work needs on it.
The longest backlog is served first. A link's price rises with its backlog, and waiting stripes are planned again at the new prices. Near the end, if a link
lags, the waiting blocks form new stripes, unless the operator has listed them.
