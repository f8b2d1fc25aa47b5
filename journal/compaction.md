# Compaction

## Problem

Version 0.1.0 compacted a half-deleted stripe by giving its blocks three replicas and archiving them again. Deleting 20%
of the photos freed 2% of their bytes, and three such nights reached 2.31x. A packed block is rarely deleted whole.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Write the live objects again through a gateway | Three new replicas, a second archival, and one transaction per object |
| Shorten locally and rewrite the object records | Up to 160,000 records per stripe, which race with overwrites |
| Shorten locally, and forward the block's ID | Chosen. One transaction of fixed size, and one more lookup per read |

Deletes record holes, so compaction never looks an object up. Blocks are not merged, so they only get shorter. The old
path remains for fewer than ten blocks and for undecodable stripes. Each pass lists every stripe with a hole; that was
not measured on millions of stripes, and may need an index by deleted fraction.

## Traffic

`benchmarks/compaction.py`, seed 1 unless stated, on a busy machine. Payload between racks per rewritten byte, by round:

| Design | Data, largest block | Rounds |
|---|---|---|
| First version (7afa52e) | 1 GiB, 64 MiB | 1.42, 1.79, 2.11 |
| Its grouping | 400 MiB, 1 MiB | 1.68, 1.65 |
| Avoid moves before matching lengths | 400 MiB, 1 MiB | 1.72, 1.67 |
| That, and prefer three blocks in one rack | 400 MiB, 1 MiB | 1.51, 1.61 |
| Three in one rack, and windows sorted by length | 1 GiB, 64 MiB | 1.26, 2.20, 2.17 |
| That, and `peak_weight = 0` (seed 4101) | 1 GiB, 1 MiB | 1.17, 1.13, 1.14 |

The first guesses, moves and padding, were not the main cause. Counting by kind of flow showed no moves between racks
and 0.88 bytes of partials: the planner minimized the time of one stripe, and carried four rows through up to seven
racks. The last design was not measured with 64 MiB as the largest block.

## Footprint

The threshold of 0.2 follows from `1.4 / (1 - t) = 1.75`. A delete raises the footprint at
once, so it peaks at up to 2.15 before compaction brings it back to 1.6. A window's old stripes are freed at its end,
so a window is 1/32 of the stripes.

| Change | Data | Footprint after each of three rounds | Peaks | Rewritten |
|---|---|---|---|---|
| None (429af01, seed 5101) | 1 GiB | 1.57, 1.56, 1.62 | 1.87, 1.95, 2.16 | 1,092 MiB |
| `compaction_threshold = 0.1`; rejected | 1 GiB | 1.51, 1.54, 1.55 | 1.89, 1.92, 2.14 | 1,604 MiB |

No threshold keeps the peak under 1.9: a delete of 20% alone multiplies the footprint by 1.25, and a window's old and new
stripes exist together.

A cluster with fewer than 64 stripes had windows of one stripe, which stayed padded to its longest block: 2.13 in an audit.
A window now has at least four. With 40 MiB of objects of 256 bytes to 900 KiB on 24 nodes and three deletes of 30%, seeds 1
to 3 ended at 2.04, 2.46 and 2.13 before, and at 2.02, 1.89 and 1.76 after. The highest peak was 4.3 and 4.2. The rest is
padding, and the last blocks, which are too few for a stripe.

Those last blocks also failed `test_crashes_during_compaction`, in 1 of 42 runs. It expected every old stripe to go, but one
had eight live blocks and 48% of its bytes deleted, so three replicas would have been larger. The test now allows that.

`max_deleted_age` is off because one deleted photo then rewrites its stripe, and in time every stripe has one.

Overlapping windows ([fault-time.md](fault-time.md)) raise the peak. Side by side on seed 7901, the first two rounds peaked at 1.89 and 2.06 without them, and at
2.03 and 2.30 with them; they ended at 1.63 and 1.57, against 1.67 and 1.72. Another run with them peaked at 2.56 and ended at 1.54 to 1.60.

## Restore

A sealed block only loses live bytes, so any shortened file holds every object that was not deleted. It replaces a block
only if that is unreadable. The first version left such a block with one copy for good, because repair listed only blocks
with a damaged copy. [Later stripes](restore-of-later-stripes.md) cover the time until it has replicas.
