# Slow racks hold their share

## Problem

Slow racks have 20% of the disks and kept about 0.55 of a stripe's 14 pieces, where their share is 2.8. When the fast racks filled, jobs took ten times as long.

## What the links allow

- Sending pieces there gives nothing: they have 2.4% of the uplinks, so 0.05 parities a stripe. A replica that is already there costs no transfer.
- After the loss of a rack of three, a decode can skip one piece. Every further slow piece crosses a slow uplink.
- A packed block is pulled through that uplink by each compaction.

So on a large cluster the limit is one piece, and **the slow racks stay far emptier than the others**: 28% against 81% after the modelled year. The goal of ten points
is met only where a second piece costs little: a rebuild that still takes under two minutes. Above 85% in the fast racks the limit rises too, since the pieces would go there anyway.

## Design

- **A block gets at most one slow replica.** Before, a tenth had two. Their stripes needed a slow second core and used up all other blocks with a slow replica, so half of the stripes had none to keep.
- **Grouping** gives half of the stripes a slow second core, which keeps a parity, and each other one two blocks with a slow replica.
- **The placer** keeps one piece in slow racks for each point by which the rack is emptier than the cluster, beyond the first, up to the limit. It takes only blocks that are hardly read.
  Racks that are slower for reads, but fast enough for rebuilds, simply lose their read penalty; that case was not measured.
- **Admission** reroutes no parity out of the main racks meanwhile.
- **Nodes.** One that is two points fuller than the cluster gets replicas in proportion to its capacity. Until then writes stay evenly spread. A node's disks already followed their free space.

## A large cluster, in the model

60 racks, 12 slow, 60 TB, seed 11, fast racks 60% full and slow ones 30%; one run each. *Slowed* blocks are those that customers now read through a slow uplink.

| | Slow pieces | Slowed | Job, s | Node: crossings; minutes for 17 TB | Rack: crossings; hours for 670 TB |
|---|---|---|---|---|---|
| Before | 0.56 | 0.03 | 752 | 3.16; 40 | 3.36; 26.9 |
| The new placement alone, on equally full racks | 0.56 | 0.00 | 759 | 3.13; 39 | |
| A limit far above 1 | 2.23 | 1.67 | 758 | 3.49; 101 | 3.40; 68 |
| A limit of 1.21, which should just fill the slow uplinks in a rebuild | 1.23 | 0.68 | 757 | 3.29; 47 | 3.40; 27.5 |
| A limit of 1 | 1.08 | 0.52 | 757 | 3.26; 43 | 3.40; 27.5 |
| and at most one rerouted parity | 1.08 | 0.53 | 758 | 3.19; 47 | |
| and none in a stripe with a slow block | 1.08 | 0.53 | 759 | 3.24; 43 | 3.44; 27.3 |
| **and none at all** | 1.08 | 0.53 | 760 | **3.07; 42** | **3.39; 27.4** |

A node's time is projected from 550 pieces, and varies by several minutes. So 5% of the archived blocks, the least read, become slow to read; see [their cost](#what-slow-pieces-cost-reads).
[Hot replicas](hot-replicas.md) return one to fast racks if it becomes popular.

## Is one piece the limit?

A fifth of the disks with one of 14 pieces fill 0.31 times as fast as the others, which is the year's result. Higher limits (commit 9ea7dbb7), in the modelled year and in a job of 20 TB with a rack's loss; one seed:

| Limit | Fast and slow racks after the year | Longest night | Slow pieces in the job | Hours for a rack of 670 TB |
|---|---|---|---|---|
| **1** | 81% and 28% | 4 h 32 min | 1.16 | 27 |
| 1.3 | | | 1.46 | 27 |
| 1.5 | | | 1.66 | 38 |
| 2 | 75% and 50% | 4 h 32 min | 2.16 | 68 |
| 2.8 | 72% and 63% | 4 h 33 min | 2.93 | 140 |

Ten points are within reach, and no job gets slower, but a rack then takes six days again, against a goal of 30 hours. Up to 1.3 a rack's rebuild is unharmed; a node's missed its 45 minutes at 1.21, above.
So rebuilds are the limit, and not archival's links.

## A small cluster, on real processes

`benchmarks/slow_racks.py fill`, one run each on a busy machine: eight fast racks and two slow ones, eight rounds.

| | Fast and slow racks | Jobs, s | Slow pieces | Rebuild of a fast rack, s for 100 MiB |
|---|---|---|---|---|
| Before | 83% and 39% | 1.0 to 2.9 | 1.5 | 17 |
| After | 76% and 69% | 1.2 to 1.6 | 2.6 | 27 |

## What slow pieces cost reads

The lab, one run each, three at a time on 11 cores: 12 racks of three nodes at 50 Mb/s and three at 5 Mb/s, 640 MiB in blocks of 128 KiB, and 305 reads of 16 KiB a second with Zipf 0.7. Then a fast rack is lost.
The piece counts are from earlier runs of the same scenario.

| Slow racks' `disk_used_fraction`, against 0.6 | Slow pieces | Reads before the job, p50 / p99 in ms | After it | During the rebuild | Rebuild, s |
|---|---|---|---|---|---|
| 0.6 | 0.8 | 3.4 / 6.6 | 2.9 / lost | 4.1 / 19.9 | 12.0 |
| 0.3 | 1.5 | 3.2 / 6.8 | 2.9 / lost | 4.2 / **36.7** | 12.3 |
| 0.3, another run | | 2.9 / 5.8 | 3.1 / 8.0 | | |

Two tails are lost to a stall of the machine, in which all clients lagged by 49 ms. Filled slow racks leave the median alone, and p99 was 1.4 times that of the replicated data. They nearly double p99 during a rebuild,
probably because more decoded reads need a slow piece.

## What failed

| Attempt | Result |
|---|---|
| A second slow piece while a rebuild stays under six hours | Racks of 5 TB rebuilt 2.5 times as slowly: the third row above |
| Grouping that ignores how many pieces slow racks ask for | The small cluster ended at 78% and 59%: stripes had too few slow replicas |
| No rerouting in batches without a rack margin either | lab-real-night took 12%, 3% and -1% longer on three seeds |
| Fewer blocks with a slow replica for each pair of fast cores (7c7a56dc) | machines-full-size left 0 to 10% of its stripes without a margin, but took 2 to 7% longer |
| Keeping packed blocks in slow racks | The year of small objects ended at 3.04x in place of 1.76x. Without them it is 1.77x. |

As built, machines-full-size has 22% of its stripes with four pieces in a rack, in place of 38%, in the same time, with 0.09 slowed blocks in place of 0.05.
Two-rack placement is as before, at 99%, unless its slow racks are filling.
