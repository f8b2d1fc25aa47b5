# Recombination

## Problem

With two-rack placement, the blocks that exist only in slow racks set the finish time: 0.3 slow-uplink
transfers per block, a bound of 8.27 h for model-one-uplink-two-rack, which took 9.35 h. The slow downlinks were idle.

## Options

| Design | Slow transfers per block | State |
|---|---|---|
| Three parities leave the source rack | 0.30 | 559ebe8 |
| Eight blocks in slow rack A, six of them also in B, and two from a fast rack. A sends two rows; A and B each get one back. | 0.25 | `benchmarks/recombination_benchmark.cc` at 559ebe8: 6.89 h, payload only |
| **Ten blocks in A, four also in B and four in C. A sends two rows; B and C each get one.** | 0.20 | The product: 5.8 h, payload only |

**Wrong guess.** The first design's entry said that eight blocks were the limit, because two rows cancel only two
unknown blocks. That assumed that A sends parity rows. It may send anything: B's row is free on B's blocks, and C's on
C's. So the three outgoing rows can be made linearly dependent on every block that one of the three racks holds, and the
dependency's own weights cover two more. The new stripe also needs no traffic back to A.

## Results

"Without" is 559ebe8, the commit before the change. Model, `stripeline simulate --seed`:

| Scenario | Seeds | Uplink bound | Without | With |
|---|---|---|---|---|
| model-one-uplink-two-rack | 7101 to 7103 | 8.28 h | 9.26 h (7101) | 6.55, 6.54, 6.58 h |
| The same at a84860f, with later planner and model changes | 7104 | 8.28 h | | 6.86 h |
| A tenth of it | 1 | 2,990 s | 3,328 s | 2,356 s |
| model-four-uplinks-two-rack | 7101 | 2.07 h | 2.52 h | 2.02 h |
| lab-two-rack | 1 to 3 | 53.6, 54.5, 53.3 s | 71.0, 71.6, 71.0 s | 64.0, 63.1, 65.0 s |

Lab, `stripeline-lab run`, alternating, on a busy machine (load 40 to 98 on 32 cores). No run had a violation or a wrong read.

| lab-recombination, seed | Uplink bound | Without | With | Recombined stripes |
|---|---|---|---|---|
| 7201 | 92.9 s | 115.3 s | 87.5 s | 258 |
| 7202 | 95.4 s | 116.6 s | 94.4 s | 251 |
| 7203 | 96.0 s | 129.0 s | 93.3 s | 220 |

On an idle machine lab-two-rack took 54.9, 63.5 and 61.7 s against 67.1, 71.5 and 66.7 s for 683996b ([baseline](baseline.md)).
It stays above its bound: each slow rack has only 13 stripes, each needs three slow links at once, and the fast
uplinks alone take 51 s in the model.

Sixty generated two-rack clusters, with 2 to 10 slow racks and 50 to 1,600 stripes, took 0.94 of their former time
in the geometric mean, from 0.56 to 1.17. The three that lost over 10% have about 50 stripes.

## What it costs

- The fast uplinks lose their slack, so plans spend fewer transfers on read speed: 3.07 crossings per stripe against 3.35 on
  lab-two-rack. Its read p99 during the job was 1.28 and 1.19 times the value before, against 1.08 twice for 683996b.
  That comparison includes all other changes since 683996b.
- Eight blocks are folded twice, and node links carry 16 blocks. Where those total four or five times the uplink, jobs took
  4 to 14% longer, so such racks are no longer sources.
- A stripe depends on four racks while it runs.

## Grouping

Stripes are formed before the prices exist, from the same sets of slowest racks as the uplink bound. Regrouping after a first
solution would use real prices, but would group twice, and an ordinary plan runs a 4 + 4 + 2 stripe at its usual three crossings.
So the prices decide only whether each stripe is recombined.

Two or three slow racks have too few slots for ten blocks beside the parities. Their stripes add blocks that the source
shares with a fast rack. `RecombinedBatchTest` solves these cases; [planning](../docs/planning.md#recombination) has the loads,
which are within 2% of 2/6, 2/9, 2/4 and 2/8 for the small counts.

Under the scheduler of 683996b only two thirds of the stripes were recombined, and the tenth of the night took 2,779 s.

## A test on the wrong cluster

The integration test had two fast racks and four slow ones, and failed after 0fc49fc because nothing was recombined. The planner was
right. Two fast racks take only two of a stripe's parities, so the slow racks' incoming uplinks set the time, and recombination
adds to their load. The deleted margin had understated the outgoing rates: with it the model recombines 2 to 5 of 40 stripes and
takes 17.1 s, and without it 0 or 1 and 15.6 s (eight seeds). The test now has four fast racks, where 5 to 8 are recombined.

## Not built

With two core racks, one row would do in place of two if the other two parity racks held nine of the blocks. That helps only
if blocks on three slow racks set the time.

## The scheme in use

A recombined stripe sends two rows through the slow uplink instead of three:

```
slow rack A        2 rows   relay in a fast rack   1 row   slow rack B: 4 of the blocks, parity 1
all ten blocks,   ------->  derives a third row,  ------>
parity 0                    parity 3              ------>  slow rack C: 4 others, parity 2
```

B and C can add any multiple of their blocks to the row that they receive, so A chooses those coefficients to make parity 3 a combination of
the two rows. The other parity racks must hold eight of the blocks, which needs a rack limit of 3 or 4.

`locality` forms such stripes if those blocks set the batch's time, and the slow racks' node links total over 5.3 times their uplinks.
Each such block then costs a slow uplink 0.21 to 0.25 transfers instead of 0.3; with only two slow racks, 0.33 to 0.50.
