# Stripe building

Figures come from `planner_benchmark` with seed 1: the makespan of the assignment over the uplink bound,
payload only. Each row switches off one thing.

## Problem

The bound assumes that every stripe has two core racks and that all uplinks finish together. Three
things stand in the way: blocks left over when a rack pair's count is not a multiple of ten, racks that
get more than their uplink's share, and stripes whose members cannot all be kept on fast racks. It also
has to handle 18 million blocks well within a minute.

## Design

Two steps instead of one greedy pass over rack pairs. Blocks are first balanced over source racks, which
fixes each uplink's load. Then each rack orients its own blocks between their two possible partners, one
partner at a time, rounding to multiples of ten with blocks that could still go elsewhere.

| Variant | lab-three-rack: ratio, crossings | lab-thousand-nodes: ratio, crossings | lab-two-rack: ratio |
|---|---|---|---|
| **As built** | **1.012, 2.011** | **1.097, 2.139** | **1.021** |
| One balancing pass instead of five | 1.029, 2.012 | 1.102, 2.154 | 1.021 |
| No exchange of remainders between source racks | 1.031, 2.040 | 1.139, 2.213 | 1.069 |
| Partners round down instead of taking more blocks | 1.022, 2.024 | 1.141, 2.231 | |
| A slow partner's blocks not gathered on few nodes | 1.029, 2.012 | 1.262, 2.150 | |
| One core rack | 1.514, 3.000 | 1.531, 3.000 | |

I expected the repeated balancing passes to matter most, and they matter least. In random order one
greedy pass already sees the slow-only blocks arrive at a steady rate. The passes stay because write
order need not be random. The 2% left in lab-two-rack is rounding: 51 stripes of 4.2 s on four uplinks.

## Slow partners

8.4% of the blocks in lab-three-rack are on one fast and two slow racks. For two crossings they need a
slow rack as partner, and they can stay on a fast rack only in the three slots of the fast core.

| Such blocks per stripe | Blocks kept on a slower rack than before, per stripe | Ratio |
|---|---|---|
| **3** | **0.015** | **1.012** |
| 4 | 0.197 | 1.017 |
| Up to 10 | 0.559 | 1.035 |

With three per stripe, about 28% of the stripes have a slow partner. Its chain first had 4.5 hops, which
made slow node links the bottleneck at scale and sent a task per hop through the slow uplink. Choosing
the members by their node in the slow rack cut that to one or two hops: model-headroom went from 1.42x
to 1.04x. The price is a few more conflicts between kept replicas (0.015 against 0.002 per stripe).

The same gathering serves racks whose node links are the limit. I expected threefold gains, since ten
blocks on one node need 3 transfers instead of 11. On five generated scenarios it gave between 12% less
and 3% more time: small racks have too few blocks per node, and the kept replicas must still be apart.

## Slow sources

In lab-thousand-nodes a slow rack's share was 100 blocks, spread over 59 possible partners. Almost none
of its stripes got a second core, so its uplink had 1.5 times the planned load, and the planner relieved
it with plans of ten crossings. Such a rack now takes only the blocks that have no much faster rack. Its
uplink still fills, by price, from the stripes in which it is the partner.

| | Before | After |
|---|---|---|
| lab-thousand-nodes: ratio, crossings | 1.102, 2.103 | 1.061, 2.030 |
| The same in the flow-level model, without faults, four seeds | 72.7 s | 68.1 s |
| lab-three-rack: ratio, crossings | 1.016, 2.011 | 1.020, 2.005 |

The tables above were measured before this change.

## Sizes

lab-three-rack with blocks of 64 KiB to 2 MiB, log-uniform. A band is the longest-to-shortest ratio
within which blocks are grouped.

| Band | Crossings | Footprint |
|---|---|---|
| None | 4.95 | 1.990 |
| 1.1 | 3.14 | 1.419 |
| 1.35 | 2.86 | 1.454 |
| 1.6 | 2.77 | 1.484 |
| 2 | 2.76 | 1.523 |
| **1.1, then 1.35 for two cores; 1.1 for one; the rest in sorted order** | **2.74** | **1.436** |

Parity space is paid for years and crossings for one night, so wider bands are not worth it.

## Speed

For 17.9 million blocks on a busy machine, grouping first took 27 s, mostly in cache misses on the block
array. Copying each source rack's blocks into their own array brought it to 17 s. The 16,384 blocks of
the lab take 0.14 s, prices included.

## Racks with slow nodes

In model-four-uplinks-two-rack a node link has a quarter of its uplink's rate, so an encoder needs 14 s to
receive the blocks of a stripe that the uplink sends in 1.3 s. A night has over a thousand blocks per
node, and gathering them leaves 1.2 feeds per stripe in place of 6.6. On a tenth of that night (flow-level
model) the time went from 977 s to 957 s, the peak of stripes in flight from 1,877 to 1,435, and the
model's CPU time from 26 s to 18 s.

Gathering in every large rack gave 0.9% on model-one-uplink-two-rack. It is not done where node links are
fast, because one disk would then read all ten blocks, and the model has no figure for that cost.

## Second cores that no plan uses

On a generated cluster whose node links total 1.3 times its uplinks, `auto` took 200 s and
`central-priced` 152 s. A few racks had enough node links for a second core, so their stripes were spread
over nodes and counted at two crossings, but the planner's cluster-wide surcharge never ran the second
chain.

| Rule | That scenario | Geometric mean of 21 |
|---|---|---|
| The partner must not be node-bound either | 0.99 | not run |
| Node-bound below 7.5 or 11 times the uplink, in place of 4 | 0.92, 0.69 | 0.99, 1.01; one scenario doubles at 11 |
| **No second cores in a node-bound cluster** | **0.69** | **0.97** |

The cluster's threshold was first four, like a rack's. A cluster at 4.1 still used a third of its second
cores and lost 5% without them, so it is three.

## Second cores that save no crossings

`auto` was 23% and 6% slower than `central-priced` on generated scenarios 167 and 170. Modelled seconds, mean of 12 seeds:

| Grouping | Plans | 167 | 170 |
|---|---|---|---|
| Two core racks | `auto` | 125.9 | 99.5 |
| Two core racks | One encoder | 136.4 | 109.5 |
| One core rack | `auto` | 98.7 | 94.4 |
| One core rack | One encoder (`central-priced`) | 99.0 | 97.2 |

So the grouping is the cause, not the plans. These stripes cost 3.7 and 3.2 crossings instead of two, no fewer than with one
core rack, and load the bottleneck uplinks more. If the solved plans of a batch with second cores exceed 2.5 crossings, it is
now also grouped with one core rack and solved again, up to a million blocks.

Taking whichever has the shorter solved makespan failed: 252 became 25% slower and 247 10%. On scenarios 1 to 259, every run
with a predicted gain of over 10% did gain (3 to 20%), so that is the margin. With it, over three seeds, 167 takes 101.7 s
instead of 125.6 and 170 83.9 instead of 88.4; the lab scenarios are identical. Of 144 further `locality` scenarios (260 to
499), one changed, by -2.6%. The model does not charge for the second solve.

## Sparse batches

A source rack sees only a third of the blocks that it shares with a partner. In a small batch, or in
narrow size bands, that is often fewer than ten. The blocks of one-core stripes are now offered to all
their racks. Figures are from `planner_benchmark` on the lab-three-rack cluster.

| Batch | Second pass | Makespan, s | Crossings | Footprint |
|---|---|---|---|---|
| 2,048 equal blocks, half rates | None | 17.05 | 2.39 | 1.400 |
| | Any | 15.50 | 2.17 | 1.400 |
| 64 KiB to 2 MiB | None | 78.8 | 2.74 | 1.436 |
| | **Bands of 1.1 and 1.2** | **73.0** | **2.52** | **1.439** |
| | Bands of 1.1 and 1.35 | 72.3 | 2.42 | 1.450 |
| 70% of 1 MiB, 30% of 128 KiB to 4 MiB | None, or any | 70.1 to 71.0 | 2.47 to 2.49 | 1.42 |

Seven generated scenarios changed by between 2% more and 5% less. The pass runs only if over 5% of the
stripes lack a second core, so lab-three-rack and the whole nights are unchanged.

## Rack slots

`stripeline-lab survey --count 40 --max-racks 40` gave a median of 1.65 times the resource bound and a worst case of
16.9. The solved times had a median of 1.16 and a worst of 14.1, so the planner caused the worst cases and little of the
median. The worst had few racks or a low rack limit, which the grouping ignored. Solved time over the bound, with each
row added to the one above:

| Change | 37 | 9 | 29 | 19 | 26 | lab-few-racks |
|---|---|---|---|---|---|---|
| None | 14.1 | 13.6 | 2.57 | 1.41 | 1.62 | 500 s |
| [Parities in the matching](kept-replicas.md#every-parity-in-the-matching) | 5.40 | 2.58 | 2.56 | 1.41 | 1.51 | 32.8 s |
| Fillers for racks that are short of slots; other cores for a plan whose placement costs too much | 4.41 | 2.58 | 2.57 | | 1.51 | |
| **Local search** | **2.88** | **2.07** | **2.12** | 1.20 (first version) | **1.33** | 23.8 s (first version) |

Fillers alone moved the geometric mean of all 40 from 1.302 to 1.291. They exist because the search cannot add a stripe
to a slow rack: the first three exchanges towards one gain nothing. Recombination landed between the last two rows.

The search cannot call the planner, which takes 15 to 40 µs. It uses an estimator that knows racks and uplinks only.
Geometric means of the 33 `locality` clusters:

| Acceptance of an exchange | Mean | Remark |
|---|---|---|
| No search | 1.344 | |
| Lower cost at the current prices | 1.298 | Overshoots on slow uplinks: cluster 11's predicted time rose from 122 to 157 s |
| Lower convex objective | 1.316 | Stable, but accepts too few exchanges |
| **Both, with a tolerance of half a crossing** | **1.287** | With recombination; 1.283 without the tolerance's limit, where 29 is at 2.50 against 2.20 |

Price exponents from 8 to 24, accepting equal or slightly worse exchanges, and more sweeps each changed the mean by
under 0.5%. Whether a copyset cluster gains is chance: cluster 7 ended between 1.16 and 1.43, depending on whether the
first two sweeps saved enough to go on.

Modelled times, with the new scheduler, recombination and disks that count more accesses:

| Survey | Before: median, worst | After |
|---|---|---|
| Seeds 1 to 40, up to 40 racks, used for tuning | 1.65, 16.9 | 1.64, 5.2 |
| Seeds 101 to 140, the default rack limit, not seen before | 1.91, 5.4 | 1.78, 6.0 |

What is left:

- The worst cases all mix block sizes and have uplinks of 2 to 6 Mbit/s. In clusters 11 and 107, without customers or
  faults, no uplink is busy for more than 62% of the run, and the run takes over twice the solved time. Giving
  long transfers a higher weight in the speed solver took 16% off cluster 11 and nothing off 107, and was dropped.
- Customers and faults: cluster 29 takes 187 s without them and 358 s with them. The bound lets archival use all that
  customers leave of a link, while the product keeps 20% free.
- The bound assumes second core racks that sparse batches and copysets rarely offer.

## The steps of locality

A stripe stays within one metadata group. `locality` works with any placement:

1. Each pair of blocks with the same racks gets a *source rack*, so that all uplinks finish together and each rack has a multiple of ten.
2. Each rack groups its blocks by size and then by a second core rack, so that every block can keep a replica in one of its fastest racks.
   In a rack with slow node links, a stripe's blocks also share nodes.
3. If over 5% of the stripes have no second core, their blocks are offered to all their racks.
4. Unless the batch is within 3% of its minimum time, a local search exchanges blocks. It matters with few racks, a low rack limit or copysets.

A rack whose node links total under four times its uplink forms no second cores. A batch that needs over 2.5 crossings drops them if that
is 10% faster. The longest stripes start first.
