# Kept replicas

Figures come from `planner_benchmark` with seed 1. "Slowed" counts the blocks per stripe that are kept
on a slower node than their fastest holder.

## Problem

Before archival a gateway reads from the fastest of three replicas. Afterwards there is one. In the lab a
64 KiB read takes 10 ms from a fast rack and 105 ms from a slow one, so p99 jumps once about 1% of the
reads have only slow racks left. A core rack has three slots beside its parity.

## Options

| Choice of replica | lab-three-rack: slowed | lab-two-rack: slowed, crossings |
|---|---|---|
| Any valid one | 2.53 | 2.90, 3.00 |
| Matching by read speed, no extra transfers | 0.015 | 0.64, 3.00 |
| Extra transfers for well-read blocks only | | 0.50, 3.09 |
| **Also for unread blocks, in two stripes of three** | **0.015** | **0.16, 3.42** |
| Extra transfers wherever fast uplinks have slack | | 0.007, 3.58 |

The assignment's makespan is the same in all two-rack rows, because the slow uplinks set it. But at 3.58
crossings the fast uplinks are 95% as busy as the slow ones, which leaves no slack for customers or for
scheduling, and the goal is at most 3.5. Two thirds is chosen to stay under that. Read rates decide which
block is slowed, so the 0.16 are the least-read ones.

In the lab, on overloaded machines, read p99 before and after archival was 19.7 and 19.7, 19.3 and 20.5,
and 19.9 and 19.8 ms on three seeds of lab-three-rack, and 42.9 and 37.2, and 34.8 and 32.5 ms on two of
lab-two-rack, at 3.40 to 3.42 crossings. A third seed of lab-two-rack gave 24.9 and 40.1 ms, which
misses 1.2x. Its slowed blocks took 21 of 10,004 reads, 6 of them over 25 ms. The rest of the change was
chance: 236 reads before and 311 after went to blocks that were always slow-only, and p99 sits on the
edge between those and the fast reads. Read rates decay over ten minutes, so the lab's short history
understates them forty times; a block's rank within its stripe therefore counts as well as its rate.

The matching alone is not enough: stripe building must give it at most three such blocks per fast core.
Without that, lab-three-rack has 0.56 slowed ([stripe building](stripe-building.md)).

## One matching for kept replicas, parities and moves

Placing the local parity first and the kept replicas afterwards can force a move that a different parity
node would avoid. So all are pieces in one min-cost flow, with these options:

- a kept replica: each holder, a move inside its fastest rack, or a move to another rack;
- a local parity: the last hop, a neighbour in its rack, or another rack.

I had planned to buy read speed with moves. The matching found something cheaper: it keeps a fourth block
in the core rack and sends the fourth parity away. That is the same one crossing without the extra disk
write, and lab-two-rack makes 0.005 moves per stripe. Moves inside a rack cost no crossing and resolve
two blocks on one node (0.03 per stripe on lab-three-rack).

Costs are integers so that the shortest-path search cannot cycle on rounding. A test compares it with
exhaustive search on 3,000 random instances.

## Every parity in the matching

lab-few-racks took 528 s in the model, on a bound of 19. Its five fast racks have ten slots for 14 pieces. The kept
replicas took them for read speed, and the three remote parities, placed afterwards, crossed the slow uplinks. I
expected to need other stripes. The placement alone was nearly the whole gap.

Remote parities and moves now have one option for each of the cheapest racks, and a rack takes at most one parity.

| Solved time | Before | After |
|---|---|---|
| lab-few-racks | 500 s | 32.8 s |
| Generated clusters 9 and 37, over the resource bound | 13.6, 14.1 | 2.6, 5.4 |
| lab-three-rack | 57.0 s | 56.6 s |
| CPU time of a plan on lab-three-rack, busy machine | 11 µs | 12 to 15 µs |

The price is that 3.7 blocks of a lab-few-racks stripe stay on a slower rack, in place of 1.4. In the lab, with the
[refinement](stripe-building.md#rack-slots), the job took 33 s on seed 11, and read p99 went from 11 ms to 17 ms.

## The matching in use

One min-cost matching places the kept replicas, the moves and the parities:

| | |
|---|---|
| Always | 14 distinct live nodes, at most `max_pieces_per_rack` in a rack, parities in four racks; nothing on a draining node, nothing new on a full one |
| Strong preference | A block stays on its fastest holder, the more so the more it is read |
| Weaker | At most three pieces in a rack; five *main racks*; emptier nodes; a replica that a fold reads anyway |

If a rack's slots run out, a busy block is moved rather than kept on a slower node, and so is any block where the links have slack.
