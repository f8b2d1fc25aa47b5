# Stripes that die together

## Problem

A stripe took blocks of any bucket. When one bucket's objects expire, each stripe keeps some live blocks, and compaction has to move them. A stripe that is deleted whole costs nothing.
The first script had also ranked "a video's blocks in the same stripes" as the best candidate, without a planner.

Both were run with the product's grouping and planner; the switches are in commit 9ea7dbb7. Modelled figures are from one seed.

## By bucket: built

The blocks of one bucket in one night expire on about the same day. So a bucket is grouped by itself if it, and the rest, each have 80 blocks for each pair of racks and four for each triple: 141,600 on 60 racks,
or 6% of a night in one of eight metadata groups. The archiver needs only a hash of the bucket's name, and no rule.

| 298,000 blocks on 60 racks | Crossings | Job, s | Racks a stripe |
|---|---|---|---|
| Mixed | 2.023 | 255.8 | 6.65 |
| **Two buckets, just above that size** | 2.022 | 256.0 | 6.74 |
| Eight buckets, at a quarter of it | 2.073 | 264.7 | 7.55 |

The size was chosen beforehand from the batch sizes that [layouts](repair-layouts.md) need; nothing between the last two rows was tried.

| Gain | Mixed | By bucket |
|---|---|---|
| The year of photos and videos, if half of the uploads expire 90 days after archival: footprint; bytes between racks per deleted byte | 1.505; 0.89 | 1.447; 0.58 |
| 24 real nodes, two buckets of 1,300 blocks, one of them deleted: bytes rewritten for each deleted one; footprint | 0.78; 1.42 | 0; 1.40 |

The year's sampled night is too small to be split, so that run lowered the size, and its nights were 10% longer. Objects that are deleted independently gain nothing. Prefixes of one bucket with different rules still share stripes.

## A video's blocks: rejected

Each run of ten full blocks of an object was given two core racks, and a third for each pair, and became a stripe.

| Year of photos and videos, at 0.15; 0.2; 0.3 | Footprint | Between racks per deleted byte | Archival's crossings | Longest night | Fill of slow racks |
|---|---|---|---|---|---|
| **Slot reuse alone** | 1.477; 1.478; 1.529 | 1.53; 1.61; 1.01 | 2.15 | 4 h 32 min | 28% |
| With runs | 1.453; 1.459; 1.504 | 1.78; 1.36; 0.49 | 2.22 | 4 h 40 min | 21% |

It gains 0.02, for 3% more crossings in every night, and slot reuse already meets both goals. That is also its best case: only a single PUT of 640 MiB has such a run, and the aws CLI, boto3 and rclone upload videos in parts
of a few MiB, through any gateway. The [plot](timeline.md#candidates) has both candidates.
