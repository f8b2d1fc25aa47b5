# Recombination

## Problem

With two-rack placement, the blocks that exist only in slow racks set the finish time: 0.3 slow-uplink
transfers per block, 8.27 h for model-one-uplink-two-rack at a 30% share. The slow downlinks are idle.

## The idea

Take eight blocks in slow rack A, six of them also in slow rack B, and two from a fast rack. A sends two
rows of its eight blocks to a fast node, which completes two parities and sends A the row that it lacks.
The two rows also determine what B needs from A's other two blocks, up to a combination of the six that B
holds and can cancel. So A and B each keep a parity, and eight blocks cost two slow transfers: 0.25.

Eight is the limit. Two rows cancel only two unknown blocks, and A and B can keep only three each.

## Result

`recombination_benchmark` checks the algebra with the product's Cauchy matrix on 10,000 random inputs,
then forms such stripes from a scenario's real blocks. It is a payload-only model with every uplink at
its cap; it does not run the scheduler, and ignores node links and conflicts between kept replicas.

| Scenario | Uplink bound | Slow uplinks with recombination | Fast uplinks | Gain |
|---|---|---|---|---|
| model-one-uplink-two-rack | 8.27 h | 6.89 h | 5.56 h | 16.6% |
| model-four-uplinks-two-rack | 2.07 h | 1.72 h | 1.39 h | 16.6% |
| lab-two-rack | 53.6 s | 48.9 s | 42.9 s | 8.8% |

The lab gains half as much because 511 blocks on four racks leave remainders. The fast-uplink column has
no transfers for read speed. With those, at 3.42 crossings, the fast uplinks need about 49 s in the lab
and 6.3 h at full size.

## Decision

Not in the product.

- It changes no verdict. The one-uplink night still misses six hours, and the four-uplink night meets it
  either way. It lowers the share that six hours need on the slow uplinks from 41% to 34%, before
  protocol overhead.
- It needs a hop that mixes rows, one that folds with other coefficients than the parity's, and traffic
  that returns to its rack. Plans would need their own coefficients and the validator matrix algebra
  ([plan format](plan-format.md)), in the path that precedes deleting replicas.
- Three-rack placement, the default, gains nothing.

It is worth building if a two-rack cluster misses its window by less than a sixth and its slow uplinks
cannot get a higher share.
