# Compaction

This is the design of version 0.2. [Slot reuse](slot-reuse.md) has what changed since.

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

## The peak of 2.56

Overlapping windows were blamed, for holding more old and new stripes at once. That was a small part. Sampling the space counters beside the
files (c9ed078, seed 7901) gave this at each round's peak, in multiples of the live bytes. The counters are read just after the files, so the rows do not add up exactly.

| Round | Files after the delete | Files at the peak | Live copies, with parities and holes | Tombstoned copies | Spare replicas |
|---|---|---|---|---|---|
| First | 1.81 | 2.18 | 1.58 | 0.59 | 0 |
| Second | 1.90 | 2.31 | 1.74 | 0.52 | 0 |
| Third | 2.01 | 2.43 | 1.81 | 0.58 | 0 |

The excess was retired stripes that were not yet unlinked. The compactor ignored the tombstones that its commit returned, so they waited for the reclaimer's
poll, once a second, and each node got one batch of deletes a second. A round's compaction takes about 2.5 s, so a third or more of its old stripes waited together.
That excess is the rate of compaction times a fixed delay, and so it matters less with more data.

| Design | Data, seed | Peaks of three rounds | The delete alone | Most tombstoned |
|---|---|---|---|---|
| c9ed078 | 1 GiB, 7901 | 2.03, 2.20, 2.38 | 1.81, 1.94, 2.00 | 0.77 |
| c9ed078 | 1 GiB, 7902 | 2.10, 2.50, 2.24 | | |
| c9ed078 | 4 GiB, 7901 | 1.85, 2.05, 1.96 | 1.75, 1.99, 1.83 | 0.28 |
| The commit's tombstones go to the reclaimer; no gain alone | 1 GiB, 7901 | 2.23, 2.19, 2.38 | 1.81, 1.90, 2.01 | 0.68 |
| That, and retired stripes skip the batch interval; **chosen** | 1 GiB, 7901 | 1.90, 1.92, 2.07 | 1.82, 1.91, 2.05 | 0.15 |
| The same | 1 GiB, 7902 | 1.96, 2.09, 2.00 | | |
| The same | 1 GiB, 7901 | 1.88, 1.92, 2.04 | 1.81, 1.91, 2.03 | 0.21 |

The first two rows of each of c9ed078 and the chosen design ran side by side, on ten cores of a busy machine. Seed 7902 ran the previous benchmark, which sampled
half as often. Only the first pair read every object back; the others read one in 50. Skipping the interval was not measured alone, since the poll would keep the delay.

Holding a window's slot until its files are unlinked was rejected by reasoning: it would idle saturated links. The chosen design delays nothing, and costs at
most 14 delete requests per retired stripe. One side-by-side pair of losses-slow 9502 passed without a violation, and settled in 112 s before and 123 s after;
the audit's run took 126 s. While compaction runs, the lab now sometimes logs `missing-piece` under "not quiet yet", because a stripe is deleted between its
listing of the stripes and that of the files. The nodes had logged all four named files as `stripe_retired`. `fsck` and the scrub look a block up again before they report it.

**The goal of 1.9 is still missed at the peak**, because the delete alone gives up to 2.05.

## Restore

A sealed block only loses live bytes, so any shortened file holds every object that was not deleted. It replaces a block
only if that is unreadable. The first version left such a block with one copy for good, because repair listed only blocks
with a damaged copy. [Later stripes](restore-of-later-stripes.md) cover the time until it has replicas.

## Uncommitted appends

An append that was never committed stays at the end of its block's files. For `max_deleted_age`, a block therefore counts as
having a hole once an append to it has failed, or once it is ten minutes old and its gateway has not closed it. If a voter
restarted while the block was open, it counts so in any case, but only after `quarantine`. A file with such an append
that a rollback [may have lost](../docs/recovery.md#the-deletion-rule) stays for `quarantine` if it is removed before then.
