# A year in the model

## Problem

The footprint of 1.4 holds on the first night. Julebrook's year has 6.5 billion blocks, and one night takes ten minutes in the flow model.
The answer should take a minute, and should follow the product's policies when they change.

## Options

| Option | Result |
|---|---|
| Formulas, or a script with equal blocks and 1.1 crossings for each rewritten byte | Used once, to rank the candidates (below). It knows no links, lengths or racks, and missed the real limit. |
| Every night in the flow model, on a sample | 4 s a night, so 25 minutes |
| Plans at fixed prices | Not built: it would miss what the engine decides at admission |
| **A sample of 40,000 stripes on the real topology, with a few nights in the flow model** | Kept: 35 s for the media mix and 60 to 67 s for small objects, in CPU time on a loaded machine |

A night of 43,000 blocks runs again when a rack's fill has moved by 15 points or half its free space, or after 120 days. Its plans supply the stripes
of the following days, with new lifetimes. A block's objects count as equally long, and as many as give the real variance. Compaction, repair and rebalancing call the
product's policies and planners, and are charged to each uplink's daily budget. A sample has 20 to 200 pieces on a node, so fill is kept by rack.

## Wrong guesses

- **The sum of the shares limits compaction.** The slow racks' uplinks do. They held 4% of the pieces with 2.4% of the bandwidth, and received 9% of the bytes
  of slot updates. A page waits for its slowest attempt.
- **A link's unused budget expires daily.** In a sample one page is days of work, and the busiest of twelve slow links held up all others. Links now keep their credit
  while another is in debt. Rebalancing also overdrew compaction's budget, which cost 0.02 in the media mix. With both errors, the first version
  gave 1.523 for that mix before slot reuse, and a full cluster on day 51 for small objects. Both figures were too pessimistic.

## Candidates

The script's figures, with a quarter of the objects deleted in a year: footprint on day 365, and bytes between racks per deleted byte in the last month.

| Candidate | Footprint | Traffic |
|---|---|---|
| No compaction | 1.62 | 0 |
| Rewriting at 0.2; at 0.15 | 1.507; 1.483 | 2.3; 3.6 |
| Separate stripes for photos and videos, at 0.15 | 1.476 | 3.7 |
| Reuse of every deleted block's slot | 1.463 | 2.6 |
| A video's blocks in the same stripes, at 0.3; at 0.2 | 1.478; 1.457 | 0.4; 1.5 |

The last is the best. With the real planner it [gains less](stripes-by-bucket.md).

The model's figures, from `benchmarks/compaction_frontier.py`: means of the last sixth of the days, one seed. They predate the filling of slow racks and the merging of blocks.
No night missed its window. The longest took 4 h 40 min.

| Scenario | Candidate | Threshold | Footprint of archived data | Traffic |
|---|---|---|---|---|
| photos-and-videos | Rewriting only | 0.3; 0.2; 0.15 | 1.564; 1.508; 1.485 | 0.98; 2.61; 3.68 |
| | With slot reuse | 0.3; 0.2; 0.15 | 1.530; 1.466; 1.462 | 0.94; 1.92; 2.00 |
| small-objects | `repair_share = 0.2`, 90 days | 0.2 | 2.12 | 0.65 |
| | With archival's idle share | 0.6; 0.45; 0.2 | 2.13; 1.85; 1.76 | 0.70; 1.28; 1.64 |

With slot reuse the uplinks are the limit from 0.2 down, so a lower threshold changes little. The same holds for small objects: the order by gain finds the
threshold that the links afford. That sample has under 5,000 stripes, and its footprint swings by up to 0.1 between months.

The plot has today's candidates, labelled with their thresholds; the default is 0.15. A cross marks a cluster that became full.

![Footprint against traffic](images/compaction-frontier.png)

| Scenario and thresholds | Footprint | Traffic |
|---|---|---|
| photos-and-videos, 0.15; 0.2; 0.3 | 1.477; 1.478; 1.529 | 1.53; 1.61; 1.01 |
| small-objects, 0.15; 0.3; 0.45 | 1.765; 1.741; 1.851 | 1.63; 1.76; 1.28 |

In both, the default lies at the end of the frontier that the uplinks afford, within the sample's noise.

## Against real processes

`benchmarks/timeline_check.py --seed 3 --initial-mib 256 --daily-mib 12`: 48 nodes in 12 racks, blocks of 256 KiB, and 21 days that each delete 4%. One run each; no constant was fitted.

| Real; model; error | Media | Small objects |
|---|---|---|
| Footprint | 1.549; 1.551; +0.1% | 1.617; 1.599; -1.1% |
| Rewritten per deleted byte | 1.18; 1.16; -2.0% | 2.83; 2.77; -2.3% |
| Between racks per deleted byte | 2.07; 2.11; +2.0% | 3.65; 3.42; -6.2% |
| Stripes on the last day | 169; 139; -18% | 226; 202; -11% |

The model has no short blocks that a job seals early, which probably explains the stripe counts. The links were not shaped, so the budgets, and with them every result in which
uplinks are the limit, are unchecked.
