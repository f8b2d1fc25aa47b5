# Pricing

Figures come from `planner_benchmark` with seed 1: the makespan of the assignment over the uplink bound,
payload only.

## Problem

A planner that follows current load sends work to an idle slow uplink that the batch needs later for
blocks with no other way out. Prices must come from the whole batch, in a time that does not grow with
it, for any strategy and with node links included.

## Options

| Option | Verdict |
|---|---|
| An LP over rack-level plans | Needs a second description of what plans exist, and a solver. Not built. |
| Best response: remove each stripe's load and plan it again | Needs every stripe's load in memory, and one stripe is 10% of a slow uplink's night in the lab, so it would oscillate. Not built. |
| **Multiplicative weights over the real planner** | No state per stripe; works on a sample; gives the expected load of each link too |

Result: 1.012 on lab-three-rack, 1.021 on lab-two-rack, 1.024 on lab-fixed-stripes, 1.03 on
model-one-uplink-three-rack, 1.004 on model-one-uplink-two-rack and 1.025 on
model-four-uplinks-fixed-stripes. The solver takes about 0.1 s in the lab.

## What failed

**A step size that followed the current cost.** Price x bytes per step is a lower bound on the makespan
per step, so I divided by its running mean. When the weight sat on links that plans could avoid, that
mean collapsed and the steps hit their limit. Prices then counted uses instead of seconds, and slow
downlinks were loaded like fast ones. Dividing by the best bound so far, with a higher limit, fixed it.

| Scenario | Before | After |
|---|---|---|
| lab-fixed-stripes | 1.502 | 1.021 |
| lab-node-bound (seconds) | 68.2 | 32.9 |
| lab-thousand-nodes | 1.685 | 1.201 |

**A uniform sample in random order.** In model-one-uplink-two-rack each slow rack got 58 of the sampled
stripes, and each raised its price by e^0.8. Arrival noise alone then put the slow racks' prices up to
e^6 apart, and the planner sent ten raw blocks from one rack to save three parities from another. Now a
stripe is drawn in proportion to its source rack's time, with a smaller weight, and the draws are
interleaved by the golden ratio: 1.306 became 1.004, and lab-two-rack went from 1.065 to 1.021.

**Letting idle links fall far below the floor.** They then took long to recover and were overused
meanwhile. Limiting the fall to 0.3 of the floor instead of 0.001 took the worst generated scenario from
46.5 s to 41.2 s and changed the others by 3% or less.

## The total exponent

Geometric mean of the makespans of six lab and twenty generated scenarios:

| Exponent | 8 | 24 | **48** | 96 |
|---|---|---|---|---|
| Seconds | 62.3 | 60.1 | **60.0** | 60.2 |

## The peak term

Its weight is 1 / stripes, since one stripe's duration is the whole batch's only if it is alone. At 1.8
million stripes that is below the floor price of any link, and every chain would collapse to one
encoder. So the weight is at least that of eight links at the floor, which gives about nine hops over
two chains in racks of 40 nodes and does not compete with a link that is really scarce.

## Node-bound clusters

`compare_strategies.py` showed `auto` 5 to 10% slower than `central-priced` on generated clusters whose
node links are the limit. The figures here are from the flow-level model, as geometric means over seven
to nine such scenarios with four to eight seeds each. Single runs vary by 20%, because one stripe can
hold a slow node for a quarter of the batch.

There were two causes. The solver's weight sits on a few hot nodes, so other links look free, and the
planner spent bytes on hops and second core racks there; but a real schedule keeps node links only about
60% busy, so that slack does not exist. And a slow node that was idle could become an encoder for 25 s of
a 43 s batch.

| Change | Result | Kept |
|---|---|---|
| Add each node link's utilization to its price | No gain; lab-node-bound 42.6 s to 48.8 s | No |
| A floor of 20% instead of 2% | 3% faster, within the noise | No |
| A peak weight that grows with the cube of the stripe's share of the remaining time | No gain: at the end every plan turns into long chains | No |
| The same with the whole batch's time | 2% faster, but one scenario with large blocks went from 95 s to 195 s, as the term overrode the prices | No |
| A surcharge per transferred byte where node links total under four times the uplinks | 108.7 s to 104.1 s; `central-priced` 106.4 s | Yes |
| A peak weight that starts at half of the batch's time | 101.6 s to 97.9 s; lab-node-bound loses its runs of 55 to 71 s | Yes |

Ranking encoders had also assumed that a chain can spread any fan-in beyond four blocks, which is false
for a rack with one holder. It now charges the full fan-in.

With dictated stripes `auto` was steadily 1% slower than `central-priced`: its hops lowered a node-link
peak that the uplink's pace hid anyway, and each added pipeline delay. The peak now counts only above the
time that the feeds need on the uplink: lab-fixed-stripes 85.0 s to 84.6 s, against 84.3 s.

Afterwards, with three seeds per scenario, `auto` was at worst 2.7% slower than another strategy on
generated scenarios 1 to 20. On 41 to 60, which I had not tuned on, one missed the 3% goal with 5.7%;
over 20 seeds its gap is 1.7%. Where `auto` and `central-priced` make nearly the same plans, a single run
of either can still lose by 10% or more, depending on which stripe ends last.

## Plans that pile up on one node

On the whole model-four-uplinks-two-rack `auto` took 3.26 h and `central-priced` 2.63 h; a tenth of the
batch did not show it. A node link's backlog was its planned bytes plus the solution's estimate for the
queued stripes. With 1.8 million queued and 6,000 planned, no plan could change a node's price, so the
planner gave the cheapest node every stripe that it could encode: about three times what its link
carries. Those plans filled their rack's part of the pool, and the slow uplinks sank to 0.74 of their
budgets.

| Change | Hours | Kept |
|---|---|---|
| Extrapolate a node's backlog from the pool, by the ratio on its rack's uplink | 2.67 | Yes |
| The same with the ratio refreshed only with the prices | 2.67, but lab-node-bound 53 s to 58 s: while the pool fills, a stale ratio inflates every backlog | No |
| A price that keeps falling with the backlog below the batch's | 2.67 | No |

The pool's estimate is blended with the solution's, so the first few plans of a rack do not decide it.
On 45 lab and generated scenarios, whose batches fit the pool, it changes nothing beyond the noise.

## One slow link that ends last

Traces of small batches showed links whose backlog was 1.5 to 3 times the batch's from the first second.
Figures are geometric means from the flow-level model. "Suite" is 48 lab and generated scenarios with three
seeds; "small" is six batches with a long tail, with twelve seeds.

- A backlog raised a price in units of the mean price per byte. For a link with a thousandth of the
  cluster's rate, that is a thousandth of what it costs once it is the bottleneck. A term of
  0.1 x excess^2 / budget gave 1.7% on the suite. With 1.0 in place of 0.1 it gave only 0.7%.
- The same rule could price a second on a link at ten seconds of the batch, which outweighed the guard
  against long plans: one stripe imported six blocks over a slow uplink (36 s in a batch of 17 s) to save
  two on another. Prices now stop at 1 / budget.
- A route's cost left out the uplinks of its feeds, and all feeds came from the cheapest slow rack.
  Sources now count the bytes already chosen, and a plan that is still long is compared exactly with an
  encoder in each other rack.

The last two together gave 7.3% on the small batches and 0.5% on the suite. Starting the guard at a quarter or a
third of the batch's time in place of half changed the suite by less than its noise of 1%.

## Grants that stay unused

With 70% of the blocks at 1 MiB and the rest at 128 KiB to 4 MiB, the lab-three-rack cluster took 135 s in
the model, 50 s of it for one stripe on an almost idle slow uplink. That stripe sent six short feeds from
nodes that were also hops of its second chain. A short flow runs at the stripe's pace, and its grant is
released only when its node's whole task ends, so the uplink was reserved for six full-length blocks.

| Change | That batch | Geometric mean of 21 with mixed sizes |
|---|---|---|
| **The guard against long plans counts granted bytes** | **0.66** | **0.993** |
| Also try other encoders if the exact cost is 1.5 times the route's estimate | 0.77 | 1.000 |

A report from the node at the end of each flow would remove the cause, for one more message per flow.

On two node-bound clusters with mixed sizes `central-priced` was still 6 to 9% faster. Switching off one of
`auto`'s shapes at a time showed the second core rack that imports blocks, for the same reason. It is now
used only in stripes that are 90% full: 2.9% on ten scenarios with mixed sizes, 7 to 10% on those three that
are node-bound.

## Outgoing uplinks in a long batch

Once admission rerouted plans in place of planning them again, nothing told the planner that an outgoing
uplink was idle or flooded: its backlog is the solution's estimate for the stripes queued under its rack,
and a stripe can be sent by either core. Only the whole nights showed it. The slow uplinks of
model-one-uplink-three-rack were used to 0.29 (1.138 times the bound; a tenth of the batch gave 0.94).
model-headroom took 14.0 h in place of 5, because plans that waited for slow uplinks filled the fast racks'
parts of the pool. A pool three times as large gave 7.3 h, so it only delays the effect.

The price of an outgoing uplink now also follows its planned time against the mean, while at least 10,000
stripes are queued. That took model-one-uplink-three-rack from 1.138 to 1.122 times its bound, with the slow
uplinks at 0.96, and 1.5 PB on the cluster of model-headroom to 1.18.

## The prices in use

`auto` minimizes `sum of (price x bytes) + peak_weight x (seconds on the busiest node link)`. The first term favours feeds, which move the
fewest bytes, and the second hops, which spread the load. Every byte has a surcharge where node links are the limit, and so has a plan
that holds one link for over half of the batch's time.

A link's price is the time that one more byte on it adds to the batch. `SolveBatch` plans a sample of 8,192 stripes, or three per node, and
raises each link's price with its load. While the batch runs, prices follow [backlogs and speeds](../docs/scheduling.md#balance).

A node's disks are one priced resource, at their declared or measured speed. Two core racks read about 2.9 bytes for each one archived, and a
chain through the kept replicas 1.4. A node evens out its own disks with its [parities](../docs/disk-queue.md#classes).
