# Slot reuse, merged blocks and the order of compaction

## Problem

Compaction copied and encoded every live byte of a stripe that was 20% deleted. That cost 4.4 bytes between racks for each freed one, although in a mix of
photos and videos most deleted bytes are whole blocks. Each pass listed everything with a hole, in the order of IDs. Blocks only got shorter, so the number of stripes kept growing.

## Slot reuse

A new parity is the old one plus a multiple of (new block - old block). If both blocks are in one rack, `k` slots cost `k + 2` or `k + 3` crossings and read no other data block.
One transaction retires the old stripe and stores a new one that shares its other files. It checks the new parities against all ten fingerprints.

| Where the new block comes from | Verdict |
|---|---|
| A cold, replicated block | Rejected by reasoning. Only a job knows what may be archived, and 3.4 crossings a block in place of 0.2 would not fit its night. A cluster without uploads would have none. |
| An archived block that keeps its file and belongs to two stripes meanwhile | Rejected by reasoning. A repair for one stripe could put it beside a piece of the other. |
| **A local copy of a block of the emptiest stripes** | Chosen. An emptied donor frees its own deleted slots too, and a restore sees only shortened files and forgotten stripes, which `fsck` knew. It costs one local copy beside four new parities. |

A plan has ten inputs, so an update changes at most three slots. Spare ones shorten the stripe's own blocks with holes, for at most one crossing each.

## Merged blocks

Two packed blocks on one node become one file, so a merge sends nothing. Each original keeps its forward record, which now has an offset.

The hard part is a restore. A merged file can hold one original whose block is lost, and another whose block only looks readable. Adopting it for the first would make holes of the second, and adopting it for both
would let one node's word replace a readable block. So the metadata never adopts a merged file: `fsck` has its node cut out one file for each lost original, and each is judged as before.

Merges mix lengths, so a window takes only as many as add 2% of padding. They need two blocks of a window on one node, which is rare while few stripes are due in a large cluster.

## What each part gains

`benchmarks/compaction.py` on 60 real nodes of a busy machine, with blocks of 256 KiB. Means of the second half of the rounds; one run for each seed. Every run read all bytes back.

| Media mix, 1 GiB | Seeds | Footprint | Between racks per deleted byte | Rewritten |
|---|---|---|---|---|
| Before (af7c7f7b), at 0.2 | 1, 2, 3 | 1.534, 1.520, 1.533 | 2.45, 2.41, 2.45 | 2.36, 2.33, 2.37 |
| Slot reuse, at 0.2 (69e2303c) | 1 | 1.511 | 1.89 | 0.88 |
| Also merges and larger windows | 1 | 1.508 | 2.01 | 1.10 |
| **That at 0.15** | 1, 2, 3 | 1.491, 1.481, 1.493 | 2.46, 2.67, 2.49 | 1.56, 1.54, 1.51 |

| Small objects, 256 MiB, seed 1 | Footprint | Between racks per deleted byte | Stripes, from 129 | With four pieces in a rack |
|---|---|---|---|---|
| Before, at 0.2 | 1.580 | 3.32 | 284 | 53% |
| Now, at 0.2 | 1.563 | 3.54 | 178 | None |
| **Now, at 0.15** | 1.518 | 4.63 | 171 | None |

With declared uplinks of 10 Mbit/s, a round sent 0.90 MiB/s between racks with archival's idle share, and 0.41 with `repair_share = 0.2`. The order by gain was measured only in [the timeline](timeline.md#candidates), together with that share.

From a model that was not kept: the product's policy and planners on blocks of 64 MiB, without link limits, one seed. Means of the second half of the rounds.

| Media mix, 2,000 stripes on 2,400 nodes | Footprint | Between racks per deleted byte | Rewritten |
|---|---|---|---|
| Rewriting only, at 0.2; at 0.15 | 1.520; 1.489 | 2.83; 3.70 | 2.55; 3.34 |
| Slot reuse at 0.2 | 1.509 | 2.26 | 0.96 |
| Also the stripe's own blocks, from the threshold; from half of it | 1.496; 1.490 | 2.35; 2.40 | 1.11; 1.19 |
| **That at 0.15** | 1.477 | 2.80 | 1.67 |
| Slot reuse at 0.25, which waits for a second deleted block | 1.575 | 1.33 | 0.79 |

| Small objects, on 60 nodes, at 0.2 | Stripes, over the fewest possible | Parity per data byte | Racks a stripe |
|---|---|---|---|
| 100 stripes of data, windows of 1/32 | 3.30 | 0.431 | 6.7 |
| With merges | 2.64 | 0.433 | 6.8 |
| With windows of 1/16 | 1.85 | 0.426 | 6.6 |
| 400 stripes, without; with merges | 3.33; 1.55 | 0.414 | 5.5 |
| 400 stripes with merges, on 2,400 nodes | 2.69 | 0.419 | 7.1 |

The worst case's frontier, with 400 stripes and 3% deleted in a round:

| Threshold | 0.1 | 0.15 | 0.2 | 0.3 | 0.4 | 0.5 |
|---|---|---|---|---|---|---|
| Footprint | 1.47 | 1.52 | 1.56 | 1.67 | 1.80 | 1.96 |
| Between racks per deleted byte | 7.9 | 5.4 | 3.9 | 2.4 | 1.6 | 1.0 |

The default is 0.15, because 0.2 ends the media year at 1.50 without any margin. Where links cannot afford it, the order by gain moves along that frontier by itself; see [the timeline](timeline.md#candidates).

## With filled slow racks

The timeline of Julebrook's year, now also with [a piece of each stripe in a slow rack](slow-rack-fill.md); one seed:

| Scenario | At 0.15 | At 0.2 | At 0.2, without that fill |
|---|---|---|---|
| photos-and-videos: footprint; traffic | 1.464; 1.92 | 1.466; 2.00 | 1.466; 1.92 |
| small-objects | **3.04; 0.13, full on day 248** | 3.04; 0.19 | 1.76; 1.64 |

The worst case became far worse: the slow piece was a data block, so every rewrite of its stripe waited for a slow uplink.
Archival now leaves only dedicated blocks there, which gives 1.77 and 1.63.

## Costs

- A regrouped stripe is five pairs of blocks, and no longer has four pieces in a rack, as half of them had. That takes 1.12 crossings a byte in place of 1.06.
- An update rewrites four parities to free one block, so it writes five bytes to disk for each freed one.
- After a restore, a stripe that was updated since the backup has lost its parities. Its blocks get three replicas, like those of any later stripe.
- A delete moves an index entry each time that its stripe's gain passes a whole percent.

## What failed

| Attempt | Result |
|---|---|
| Reusing the slots of packed blocks too, and pairing blocks within 20% of each other's length (69e2303c) | Small objects on real processes: 1.66 at 3.8 crossings, against 1.58 at 3.3 before. Such stripes are regrouped soon anyway, and pairs added padding. Now only dedicated blocks count, and pairs stay within 10%. |
| Any due stripe may give some of its blocks (95008ea9) | At thresholds of 0.17 and 0.25 the model never ended: a donor became a recipient and got blocks back. Now only a stripe that can never receive donates in part. |
| Filling slots before regrouping, without a limit | One slot took one of ten blocks, and the other nine got three replicas. |

The fault simulation found two more. A stripe's commit stored a block's record as it was before its sources were released, which kept the dead originals of a merged block and lost
the delete condition of any shortened one. And a corrupt orphan of a lost block made `fsck` refuse a confirmed replacement for ever.

## Not built

- **A video's blocks in the same stripes** was [rejected](stripes-by-bucket.md).
- **Updates for holes.** The difference is zero outside a block's holes, so zeroing and refilling them would cost about four crossings a byte at any threshold, for small objects too. New blocks would have to be cut to fit.
  It would also cover videos that are uploaded in parts of up to 16 MiB, which are packed and gain nothing from slot reuse.

## The rules in use

Compaction takes the highest gain first, from an index. So if its share is too small, it frees the emptiest stripes.

1. Each holder writes a *shortened* block without the holes to its own disk. Two short [packed blocks](../docs/packing.md) of one node and bucket are *merged* into one.
2. The block takes the *slot* of a deleted one in the same rack: only their difference travels to the four parities, and the stripe's other blocks stay untouched.
   Otherwise ten blocks of similar length and one metadata group form a new stripe. A replicated block needs neither.
3. One transaction checks that the new blocks hold every live byte, that the parities match all ten blocks and that all pieces are available, and releases the old ones.

Until then the old stripes protect the data, so a crash costs only the attempt. Reads, copies and deletes continue, and
no object record changes. Transfers use [repair's share](../docs/repair.md) of each link, after all repairs. Compaction may use a disk's
reserve, so it works on a cluster that refuses uploads. About an eighth of the stripes at most are compacted at once.

A stripe with one to three deleted blocks of large objects has its slots filled from the emptiest stripes, which are then retired. It gets a new ID.
A threshold above 0.24 waits for a second such block.

Fewer than ten blocks cannot form a stripe. Their old stripe stays until half of it is deleted or `max_deleted_age` has
passed; then they become replicated blocks, which a later job archives.
