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
