# Filling the links of 2,400 nodes

## Problem

The first job on 2,400 nodes took 2.53 times its bound, with uplinks at 56% of their caps and a third of the stripes on one chain.
[time-table.md](time-table.md) has the runs. The suspects were the admission limit, unused grants, latency, the archiver's loop and the reserves.

## Planning or execution

The model of the same job gives 1.32 and 2.18 crossings, or 1.36 and 2.23 with 14% short blocks. So planning explained the chains, and little of the time.

- **A third of the stripes have an old rack as their second core.** A tenth of the blocks have one fast replica and two slow ones. To stay
  fast they must be kept in the core rack, which has three slots, so each such stripe takes only three. The old racks' node links can fold about 60% of those stripes, and
  the rest use one chain. A night's batch has enough blocks to gather a stripe's on few nodes; 43,000 do not.
- **4% of the stripes find no second core,** and 16% with short blocks.
- **A single encoder is no loss.** It moves the fewest bytes, and a node link is 2.5 times its uplink.

A trace of each grant and flow, in a second run of ad20390 on calmer machines (1.61), gave the execution:

| Finding | Measured |
|---|---|
| The admission limit never bound. The median node's loop delay was under 1 ms. | A job without it had the same plateau. |
| Flows lost each pause over 20 ms. | Granted / sent bytes: median 1.04, mean 1.11. Fixed in the pacer. |
| The control reserve was full, most of all behind slow uplinks. | Urgent messages waited 4,822 s in all. Stripes with an old rack waited 4.8 s for their reports. |
| Rate changes filled it, and each idled capacity until it was confirmed. | 53 a stripe; confirmed after 39 ms (median), 93 ms (mean). The model assumed 5 ms. |
| At half time a regrouping blocked the loop and gained nothing. | Grants fell to 36% for about a second. |
| The start | Listing 0.7 s, grouping and prices 1.3 s, reservations 0.3 s |

The first run's 56% was not reproduced. It had 685 aborts and half as much steal again; whether the admission limit bound there is unknown.

## Changes

Model, two seeds. *Slow control* adds the traced latencies: 50 ms to confirm, and 80 and 110 ms on average to resume and to dispatch.

| Change | By itself |
|---|---|
| A node link's price counts two blocks beyond its backlog, not four | 1.323 to 1.313; crossings 2.18 to 2.15 |
| Ignore changes that save under two control latencies a flow | Slow control: 46 to 19 changes a stripe, at the same time |
| Transfers last at least 50 control latencies | Slow control: 1.370 to 1.350 |
| Three samples a node for the first prices, not eight | No change in time; 8,192 plans in place of 19,200 |
| Regroup for a lag of 30%, not 5% | No change on 24 generated clusters. Ordinary lags are 15 to 20%. |
| A control reserve that grows with racks of over 20 nodes: 87 to 127 KB/s, and 45 to 85 on slow uplinks | Not modelled |
| Reservations are written during planning, and shrink with the waiting stripes | Not modelled |

The two thresholds follow the measured latency because fixed ones cost the 100-node scenarios up to 2.3%. Those changes were measured together on real machines.

| Not kept, with slow control unless marked | Time / bound, against 1.370 |
|---|---|
| Dispatch successors 80 or 150 ms ahead, not 30 | 1.374, 1.383 |
| Oversubscribe by 5% or 30%, not 15% | 1.376, 1.394 |
| 15 rounds in a transfer's life | 1.381 |
| Two or four transfers on a node link | 1.388, 1.378 |
| A price twice as steep on node links with slack | 1.371, and 0.007 fewer crossings; one generated cluster took 21% longer |
| A second grouping pass above 1% of one-core stripes (fast control) | 0.5% faster, but it made slow racks the sources of long stripes |

## After them

One run on noisier machines (22% of the CPU withheld, against 11%) took 1.73 times the bound, with 2.20 crossings and 15% of the stripes on one chain.
Stripes waited 9 ms each for control messages. Grants held 93% of the caps, but the wire carried 79%. The start took 2.9 s, mostly without CPU use in the archiver, and the tail 5 s.
A regrouping still ran, and cost 0.3 s. Runs on different machines do not compare, so this run does not show what the changes gained.

On one set of calm machines, ad20390 then took 45.7 s with 2.09 crossings, and e40f81c 44.3 s with 2.35. The second job's own bound was 31.3 s, not 29.8, so a tenth of its
blocks had a replica hidden, and ten healthy nodes got almost no pieces. That points to the rule for slow disks: these measured about 4 GB/s, and any under a third of the tenth percentile
counted as slow. A disk must now also be slower than its node's link.
