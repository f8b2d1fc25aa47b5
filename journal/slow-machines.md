# Slow machines

## Problem

On 2,400 nodes, chains through the slowest racks (50 to 63% of their CPU withheld) took 1.25 to 1.67 times their granted time, and the
median rack's 1.03. A late chain holds its sender's uplink and two other racks', so a slow rack costs about four times its share. One slow
node costs more still, since a chain has ten. The only response was a limit on all admissions, and the only straggler's remedy a timeout of
30 s plus 20 times the granted time.

Slowness has two forms, and the leader sees only lateness:

- **A fixed limit,** such as a degraded link. A lower grant frees capacity. The model's `slow-link`.
- **A fixed part of any rate,** as on a host that pauses. A lower grant only slows the flow. The model's `throttle`. Since flows
  make up for pauses, real processes lose less than this model does.

## Measuring

Each rack and node gets one sample for each chain: real over granted time, from when its flows are released. That needs no message, works
with old nodes and in the model, and sees any cause. A sample blames the whole chain, so an estimate is the median of a rack's last 15
samples, or the second lowest of a node's last 5. Samples are relative to the cluster's median, which removes latency and overload that all share.

Nodes' own reports of their waits would name the cause in one sample, not four. They miss a slow link's peers and the model; not built.

**Wrong guess:** late chains of second core racks also counted, and those on time did not, since their flows have a surplus. A suspected node then
served only in second cores and could never be cleared: 117 nodes were suspected where 24 were slow.

## Responses

Model, time / bound, two seeds. *Large* is the job on 2,400 nodes (1.31 without faults); *small* is lab-three-rack (1.17). Single runs vary by about 0.1,
since one late stripe decides them.

| | Large: 4 uplinks at a third of their cap | 24 node links at 2% | 4 racks throttled to 0.33 | 12 racks to 0.66 | 24 nodes to 0.33 | Small: 1 rack to 0.33 | 3 nodes to 0.33 |
|---|---|---|---|---|---|---|---|
| No response | 2.53 | 6.82 | | 1.78 | 2.60 | 1.69 | 1.56 |
| Hedges alone | 2.51 | 2.48 | | | | | |
| Hedges, prices, lower budgets on uplinks (b0c6d11 has them on node links too) | 1.68 | 2.28 | | 1.82 | 1.72 | 1.77 | 1.79 |
| The same, and on node links | 1.66 | 2.14 | | 1.90 | 1.99 | 1.68 | 1.73 |
| **Hedges and prices** | **1.75 to 1.83** | **2.31** | **2.55** | **1.79** | **1.73** | **1.67** | **1.64** |

**Lower budgets were rejected.** They are how a slow flow would give the rest of its grant back. They gain 4 to 6% at a fixed limit and lose up to 15% on a host that pauses,
and the leader cannot tell the two apart. Without them no estimate touches the ledger, so the cap needs no new argument.

Prices do three things: a slow uplink's backlog counts at its delivered rate; a parity into a slow rack or node pays for the three other
uplink blocks that it delays; and of two core racks, the one with a slow node keeps its chain within the rack, where it delays no uplink.

**A hedge** starts once fewer stripes wait than run, if the attempt is expected to outlast both the batch and a new plan. An attempt of unknown slowness is expected to need its delay once more.
The rivals never commit concurrently: the first with verified pieces claims the commit, so the metadata service needed no change. Cancelling first would wait for the slow node.
Attempts through a stalled node are not hedged, since the job also waits for that node's deletes.

A hedge was first expected to run at its target speed, 2.5 s on 2,400 nodes, where it took 0.7 s on the idle links. That job had only seven hedges and a tail of
5 s. It now counts on three quarters of the unreserved rate, which gains up to 0.03 in the table.

## Real processes

Seconds, three alternating runs on an idle machine, the three scenarios side by side. The last two have the 100 nodes of lab-stalls and a bound of 21 s. f38e254 also has all other changes since ad20390.

| | ad20390 | f38e254 | Crossings |
|---|---|---|---|
| lab-three-rack | 66.6, 66.9, 66.6 | 67.1, 67.5, 66.4 | 2.02 to 2.02-2.04 |
| Two uplinks at a third of their cap | 56.6, 52.2, 61.2 | 41.9, 44.9, 35.3 | 2.04-2.09 to 2.04-2.16 |
| A rack and three nodes throttled to 0.33 | 30.7, 31.6, 28.1 | 30.9, 29.6, 30.9 | 2.04 to 2.04-2.07 |

Throttled hosts cost as much as before. Two runs of lab-three-rack were 1% slower, with 1% more crossings. The model shows neither; hedges, or estimates that reads trigger on slow uplinks, are the suspects.

## What remains

Slow machines still cost more than their share, which would be 1.39 for the first column. A tenth of the blocks have only one fast replica, so a slow rack keeps stripes that no other can take.
Their chains run at the speed of a second core in an old rack, 7 to 22 s, times the slowdown, and form the tail. Giving each chain of a plan its own speed would remove that product.
