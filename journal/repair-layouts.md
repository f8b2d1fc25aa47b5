# Layouts that are cheap to repair

All figures but those under "On real nodes" are from the model (`stripeline simulate`). "60 racks" is `model-one-uplink-three-rack` with
`link_aware = true` and no hot data. *Slowed* counts a stripe's blocks that are kept on a far slower node than their fastest holder.

## Problem

A decode costs one crossing for each further rack that it reads. Stripes lay in 11 racks, because the placer paid for every piece that shared one.
On stub nodes a rebuilt byte cost 7.4 crossings after the loss of a node and 5.8 after that of a rack, which projected to six days for a rack.
The decode chain also ignored its destination, and a peak term hid the backlogs in its prices.

And 28 to 32% of all stripes had four pieces in one rack, so one more loss after that rack's would have destroyed them.

## Which layouts are good

Counted by hand, with each rack sending its raw pieces or their partial sums, whichever is less:

| Layout | A node | A rack | Remark |
|---|---|---|---|
| 3+3+3+3+2 | 3 | 3.36 | A lost piece of the rack of two returns through one uplink, or costs 4 |
| 3+3+3+3+1+1 | 3 | 3.36 | Needs three blocks with one third rack, or a parity alone |
| 3+3+3+2+2+1 | 3 | 3.36 | Five *pairs* of blocks; one parity may go anywhere, to a slow rack too |
| 3+3+2+2+2+2 | 4 for some | | |

So the rule is: at most one piece outside the five fullest racks that are not slow, the *main racks*. I had planned to aim at the first layout.
The third costs the same and leaves the scheduler one free parity, which is also where a slow rack can get its share of the pieces.

## Design

- **Grouping.** Two blocks with the same three racks stay together through the choice of source and partner rack, and a stripe is formed from such pairs.
  I did not build a new greedy pass over rack triples, which would have lost the balancing, the size bands and the handling of slow nodes.
  A stripe with a slow second core takes a further node for a pair only as far as that rack's node links allow.
- **Placer.** A greedy cover chooses the main racks, and the matching pays for a piece elsewhere. This also works for dictated stripes.
- **Margin.** A tenth of the blocks have two slow replicas. A fast core can keep only two of them beside its parity, so 46% of the stripes need a slow second core,
  in place of 28%, and those use nearly all blocks with one slow replica. A sparse batch cannot do that. So a batch is grouped and solved with a limit of three,
  if necessary also with four, and keeps three unless that costs 3% in time or crossings or 0.04 slowed blocks.
- **Repair.** For each possible last rack, a knapsack chooses the sources and the destinations follow the layout. The cheapest whole plan wins.

## What each part gains

60 racks, 1.8 million blocks, seed 11, no customers, repair on half of each link. A rack is projected to 670 TB, a node to 17 TB.

| | Racks | Crossings: node; rack | Node | Rack | Job, s | Stripes with four in a rack |
|---|---|---|---|---|---|---|
| ad20390, on stubs at a share of 0.2 | 11.3 | 7.4; 5.8 | 4 h | 6 days | | |
| The new decodes on the old layout (4218f25) | 10.9 | 6.25; 5.03 | 75 min | 39 h | 1,500 | 28% |
| Main racks, up to four pieces in one | 6.3 | ; 3.20 | | 25.6 h | 1,511 | 28% |
| Margin, and parities never leave the main racks for a price | 6.1 | ; 3.33 | | 26.7 h | 1,497 | None |
| **Margin, as built** | 6.3 | 3.16; 3.35 | 37 min | 26.7 h | 1,498 | None |
| The same with 7.2 million blocks | 6.3 | 3.10; | 36 min | | | None |

The third row is this code with `keeps_rack_margin` false, and the fourth differs in three constants. Both rebuilds take 1.26 to 1.30 times their bound.
Every job has 2.00 crossings. As built, 73% of the stripes are 3+3+3+2+2+1, and a stripe has 0.55 pieces in slow racks, in place of 0.44.

## On real nodes

One run on 2,400 real nodes (783aaca0) archived 24,000 blocks, 0.7 for each triple of racks, and then lost a node and its rack. By the archiver's counters, the first
0.37 GB, about the node's, cost 3.5 crossings a byte, and the other 11.8 GB 3.33. The job had 2.62 crossings a stripe. The model gives that sparse batch 2.30, with the old layout too.

## The chance of loss, and degraded reads

Computed from the shapes of those runs, for 60 million stripes and failures at random:

| | Stripes that a rack's loss hits | Expected stripes lost: a rack and a node | A rack and two nodes | Unreadable with two racks down |
|---|---|---|---|---|
| Old layout | 18% | 1,176 | 2,356 | 0.18% |
| Main racks, up to four | 11% | 1,167 | 2,376 | 0.47% |
| **Margin** | 11% | **0** | 54 | 0.47% |

A node fails every few days and a second rack almost never, so the margin matters more. But **two racks down together now hit 2.6 times as many stripes.**
Either figure is a disaster if both racks are lost for good; for an outage, it is that many more failed reads.

Degraded reads were not measured. A rack holds the same part of the data in every layout, and a gateway fetches ten pieces without partial sums, so their number and bytes stay.
After the loss of a rack of three, a read can skip only one piece, in place of usually three. That leaves nothing to hedge with if the stripe has a slow piece.

## The cost to archival

Time against the old layout, and racks a stripe; seeds 11 to 14, or 11 alone for the model's nights.

| Scenario | Time | Crossings | Racks | Four in a rack |
|---|---|---|---|---|
| machines-full-size, 41,000 blocks, six seeds | 1.000 | 2.144, 2.145 | 10.7, 7.4 | 36%, 37% |
| lab-three-rack | 1.004 | 2.005, 2.005 | 9.6, 6.4 | 31%, none |
| lab-two-rack | 1.001 | 3.05, 3.05 | 9.7, 5.9 | 99%, 99% |
| lab-fixed-stripes | 1.006 | 9.22, 9.21 | 12.0, 7.0 | None |
| lab-node-bound | 1.019 | 11.5, 11.5 | 6.2, 5.9 | 13%, none |
| The other ten lab scenarios | 0.93 to 1.006 | | | |
| Five other nights, 240,000 to 750,000 blocks | 0.995 to 1.005 | | | |
| **model-julebrook**, 900,000 blocks, no faults | **1.029** | 2.20, 2.23 | 8.7, 7.4 | 99.96%, 0.15% |
| 50 generated clusters, three seeds | 1.004; 0.91 to 1.12 | 0.997 of the old | 8.9, 7.0 | 54%, 49% |

- model-julebrook is near its disks' limit. It kept four pieces in each core rack because those replicas are read anyway. The margin costs it 3%, and lowers its slowed blocks from 0.91 to 0.39.
- Generated cluster 620 is 8% slower over ten seeds: one slow rack, with work for about five stripes, ends last. I suspect that pairs coarsen the rounding of its blocks, but did not confirm it.
- A night on 60 racks has 60% more rate changes with the margin, and none more without. The model takes 20 to 40% more CPU time. The leader's CPU time was not measured.
- A sparse batch stays above the goal: machines-full-size has about 3.6 crossings for a node. So will the 250 racks of model-headroom, below a few million blocks in each metadata group.

## What failed

| Attempt | Result |
|---|---|
| Admission never reroutes a parity out of the main racks | lab-three-rack took 1.3% longer, with twice the rate changes, for 3.07 crossings of repair. A surcharge of one mean price gives 0.4% and 3.18; one of four, 0.7% and 3.17. |
| Slow racks are the source of the blocks with two slow replicas | 0.146 slowed. Their stripes took the fast rack as second core, and had ten blocks for its two slots. With no stripes of their own: 0.014. |
| Comparing the two groupings by the slowest rack's solved time | Noise of 5% rejected a margin that cost 1%. The mean of the links' times by price is smooth. |
| Always keeping the margin | machines-full-size: 3% longer and 0.18 slowed in place of 0.04. lab-two-rack: 19% longer and 1.29 slowed in place of 0.48. |

## A margin for sparse batches

15 to 22% of a sparse batch's stripes had four pieces in a rack. I had treated the limit of three as one decision for grouping and placing. Its cost was all in the grouping, which finds fewer second core racks.
The placer can make room without a transfer, by keeping a stripe's least read block in a slow rack. The switches of these runs are in commit 9ea7dbb7.

| machines-full-size, seed 1 | Without a margin | Job, s | Crossings | Slowed |
|---|---|---|---|---|
| Before | 16% | 38.6 | 2.11 | 0.60 |
| Grouped and placed with three | None | 41.4 | 2.26 | 0.45 |
| A fourth piece costs 700 in the matching, in place of 300 | 10% | 38.7 | 2.11 | 0.68 |
| It costs 1,500, above a slow read | None | 38.6 | 2.11 | 0.83 |
| **Grouped with four, placed with three** | **None** | 39.2 | 2.11 | 0.81 |

Seeds 11 and 12 take 0 and 1% longer, and their racks' rebuilds as long as before, at 3.41 crossings in place of 3.38. A cost of 1,500 gave 3.47, and would apply to every batch. lab-thousand-nodes goes from 30% to none, for 0.9% in time.
The choice costs one more solve, about 0.2 s on 2,400 nodes, and only a sparse batch pays it.

**Two-rack placement with slow racks still has no margin** in 77% of its stripes. The same step leaves 2 to 3% at 1% more crossings, but doubles the slowed blocks, from 0.7 to 1.4. With two slow pieces a decode needs a slow uplink,
and a rack's rebuild in lab-two-rack took 86 and 104 s in place of 63 and 68. So a batch takes the margin only for up to 0.4 more slowed blocks. `max_pieces_per_rack = 3` makes the other choice.

## The model of a rebuild

It runs the product's repair planner and `TransferScheduler` after the job, on up to 20,000 of the lost stripes and replicas. It has its own loop in place of the
repairer's: 16 planned repairs a rack, at prices that grow with the queued blocks. It has no detection, queue or metadata, and no job beside it.

On lab-node-bound a node's rebuild took 62 s in an early run, against 36 s on the old layout. The cause was not examined.

## The thresholds in use

About the pieces of a stripe in one rack: A batch keeps to three unless that costs over 3% in time or
crossings, or 0.4% of its blocks their fastest replica, as two-rack placement with slow racks does.

Stripes lie as 3+3+3+3+2, or with one piece elsewhere. It takes about one block for each triple of racks, in each metadata group.

In the model of one-uplink-three-rack: No new stripe has four pieces in a rack. On model-julebrook 0.15% do, and that [margin](../docs/planning.md#layouts) makes its job 3% longer.
