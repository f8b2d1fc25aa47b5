# Selecting by prefix without listing objects

## Problem

A packed block does not name its objects. So `--prefix` listed every object under the prefix, archived ones too, before the first stripe: 6.1 s for 3 million
objects with nothing due, or 34 minutes a billion.

## Options

| Option | Why not |
|---|---|
| An index of the unarchived objects | One more row for each PUT, and thousands of deletions in each stripe's commit |
| The first and last key of each block | Undecided for every prefix between them |
| A Bloom filter of directories | It can only say no |
| **Up to eight prefixes that cover the block's keys, in its entry of the write-order index** | |

A ninth key merges the two neighbors that have most in common. An entry that starts with the prefix means yes, one that the prefix starts with is undecided, and otherwise the answer is no.
In the unit test, 9,000 random keys in three directories change the summary under 40 times. Every append reads it. The entry goes when the block is archived.

Objects are still listed, once, when a selection meets an undecided block: the prefix is finer than its summary, it predates the cluster version, or compaction took it out of a stripe.

A block now also matches if its objects with the prefix have been deleted. Neither the selection's time nor the cost to a PUT was measured.
