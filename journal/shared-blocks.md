# Blocks that quiet buckets share

## Problem

A gateway had an open block for each bucket and group, and sealed it after 570 s. With 70 gateways and 16 groups, a bucket fills 64 MiB blocks only above 130 MB/s of small objects.
With 100 quiet buckets and 8 gateways, ad20390 had blocks that were 0.8% full, and a footprint of 1.66.

## Options

| Option | Fill | Against |
|---|---|---|
| Stripes of equal lengths | Unchanged | The grouping does this already: see the rows without sharing below. The number of blocks and stripes remains. |
| Open blocks that live for a day | 150 times today's for a quiet bucket (arithmetic) | Over three million open files with 1,000 buckets, and restores assume that a block closes within ten minutes. Not built. |
| Merging short blocks later | Full | Every byte crosses racks again, and the first night has all the short stripes. [Compaction](compaction.md) does it for blocks with holes. |
| Sending a bucket's uploads to one gateway | 70 times today's | Another hop for the bytes, and gateways that depend on each other. Not built. |
| **Sharing** | Below | A selection by bucket takes neighbors. |

## Design

A bucket is quiet, for one gateway and group, until it has written two blocks within about four minutes, and again from half a block. Three things keep selections meaningful.

- Nothing is shared in a cluster of up to 32 buckets. Counting the buckets that a gateway has seen was rejected, since each restart would leave 32 short blocks.
- Only objects that their rules archive at the same age share, or those without a rule. `STANDARD_IA` is apart, and so is the bucket of `[nightly]`. A rule that is added later takes neighbors.
- The block's entry in the write-order index lists each bucket, with its top-level directory, so no selection lists objects for it. A bucket rewrites that entry at most twice, and a block has at most 1,024.
  Hashes would be a quarter of the size, but a transition needs the names to find the rules. A row for each bucket would put thousands of deletions into a stripe's commit.

Usage is counted from objects, and does not depend on blocks.

## Results

`benchmarks/block_fill.py`: 1,000 buckets with Zipf 1, 70 gateways, photos of 2 to 100 KiB, blocks of 1 MiB, and one job. One run each. The footprint includes the blocks that the job leaves
replicated, up to nine for each group.

| Photos, groups | Sharing | Blocks | Mean fill | Stripes | Job, s | Footprint |
|---|---|---|---|---|---|---|
| 738 MiB, 1 | No (af7c7f7) | 13,338 | 5.6% | 1,346 | 6.1 | 1.430 |
| | Yes | 806 | 92% | 93 | 0.8 | 1.421 |
| 738 MiB, 3 | No | 17,521 | 4.2% | 1,790 | 11.0 | 1.461 |
| | Yes | 894 | 83% | 126 | 1.4 | 1.467 |
| 1,468 MiB, 3 | Yes | 1,589 | 93% | 196 | 2.3 | 1.429 |
| 146 MiB, 1 | No | 3,915 | 3.7% | 405 | 3.2 | 1.493 |
| | Yes | 255 | 58% | 38 | 0.7 | 1.488 |

A second seed gave 1.422, 1.450 and, for the same 146 MiB again, 1.504.

**Wrong guess:** short blocks cause the footprint. With thousands of them the grouping finds equal ones. Sharing gains 15 to 20 times in blocks, and almost nothing in space at this size. What remains is
the last block of each gateway and group, which the job seals short, and the blocks that fill no stripe. Both shrink against the data as a store grows.

### Regrouping a job's padded stripes

With three groups and 738 MiB, nearly all of the excess is padding: the 210 blocks that the job seals short are grouped by racks first. Regrouping padded stripes by length, as
[the backlog's rounds](migration.md#padding-and-disks-of-exactly-16-times-the-store) do, gave 1.412 and 1.417, in place of 1.457 and 1.453. It is not done in jobs. Such a stripe is a dictated one, with about 9 crossings in place of
2 or 3, in every batch of mixed lengths and under the night's caps; that cost was not measured for this load. And the excess halves at twice the data, which gave 1.429.
