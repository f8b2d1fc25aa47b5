# Plan format

Figures come from `planner_benchmark` (payload only, links at their caps) unless they say otherwise.

## Problem

Six strategies, repair, drain and moves must run on one executor and pass one validator. The format has
to express every plan that wins somewhere, and the planner has to produce one in microseconds, because a
night has 1.8 million stripes and the scheduler plans each more than once.

## Options

| Format | Expresses | Why not, or why |
|---|---|---|
| One chain of all four rows | Partial parities | No second core rack: 3.00 crossings against 2.01 on lab-three-rack, 1.51x the bound against 1.01x |
| A general DAG of linear combinations | Everything, recombination included | Validation becomes matrix algebra and every node needs coefficients per edge. Built later, for [recombination](recombination.md); see the last section. |
| **Chains with row subsets, byte ranges and feeds** | All shapes of docs/planning.md | Validated by bit masks: each input once per chain, ranges tile each row |

The first format was the last of these. It held piece indexes and no coefficients; 559ebe8 has it.

## What each feature gains by itself

| Feature | Scenario | Without | With |
|---|---|---|---|
| Row subsets (second core rack) | lab-three-rack | 1.514x bound | 1.012x |
| Row subsets | lab-thousand-nodes | 1.531x | 1.097x |
| Hops, against one encoder per core rack | lab-thousand-nodes, whose slow node links are tight | 1.236x | 1.097x |
| Hops | lab-three-rack, whose node links have slack | 1.012x | 1.012x |
| Byte ranges | lab-single-stripe | 8 or 9 block times for one encoder | 4/3 block time, 2.98 s |
| A prefix rack | Five blocks in each of two racks (unit test) | 8 crossings | 7 |

Three byte ranges on disjoint replicas reach 4/3 only if no node is a hop in two chains. About three of
the 27 holders have two blocks, so the planner draws eight random partitions and prices each exactly.
That takes 0.5 ms against 10 to 17 us for a usual plan.

## Wrong guesses

- I first ran that search whenever the peak term was over half of the byte cost. In lab-node-bound, and
  wherever the prices of fast links had fallen to the floor, it fired for about one stripe in six and
  made the mean plan take 80 to 100 us. It now also needs a peak weight of at least 1/128.
- The fallback for clusters with few racks reserved three parity racks, failed on the fourth, and then
  let a chain keep its parity in a rack that already had one. A unit test that expected an error got a
  plan. The validator would have refused it, which is why the scheduler validates every plan.

## Not built

With unequal blocks, the bytes beyond the second-longest block depend on one block only, and a second
holder of it could compute its own parity there. I estimate 3% of the bytes in lab-node-bound, for two
more chains and twice the deliveries, each of which costs a reserve on its links.

## From chains to a graph of steps

Recombination needs a node that mixes rows, coefficients other than the code's, and a step with two successors.

| Option | Why not, or why |
|---|---|
| Chains plus a special recombination record | A second path through flows, validator, compiler and model |
| **Steps with an input matrix, and a matrix on each edge** | One path. The validator multiplies the matrices out, which replaces "each input once per chain". `Chain` remains as the builders' shorthand for a path. |
| The same, with matrices in the node's protocol | One flow in place of two into the relay, but nodes of 683996b would refuse the task during an upgrade |

I expected to change the node. It already multiplied any one-row flow by a column of coefficients, for feeds, so
the compiler sends a mixed edge as one flow per row and the node is unchanged. With all 24 nodes on 683996b and a new
archiver, a job of 40 stripes recombined four, had no failed attempt and read back exactly.

A usual plan takes 10 to 12 us, as before. In batches with many recombined stripes the mean is 34 to 40 us, since both
plans are placed and priced.

## The format in use

A plan is an acyclic graph of *steps*. A step runs on one node and computes a byte range of up to four rows from its own blocks, raw *feeds*
from other holders and *partials*, the rows of earlier steps. Padding is never sent. The plan also names each block's *kept* replica, which a
*move* creates if necessary. `ValidatePlan` checks that each byte of each parity is delivered once, with the code's coefficients.

Most plans consist of *chains*: paths of steps, called *hops*, that fold each block once.
