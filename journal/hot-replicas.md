# Hot replicas

## Problem

An archived block has one disk. The gateways' [cache](popular-archived-objects.md) covers a few objects, but with many popular ones the disks queue, and
decoding around them doubles the bytes read. The only way back was a copy onto itself, which changes the ETag and the date.

## What a hot block is

| Option | Verdict |
|---|---|
| Rewrite the object | Changes its version, leaves a hole for compaction, and is encoded again later |
| Retire the stripe | Replicates nine cold blocks for one hot one |
| A new copy state | Every reader, `fsck` and the reconcile would have to learn it |
| **Spares with a flag** | Chosen. Gateways already spread reads over spares, and repair adopts them. Only reclaim changes: it skips them. |

The stripe stays whole, so a hot replica is never needed for durability. To drop it is to clear the flag: the usual reclaim then decides, and keeps it while the stripe lacks a piece.
No new path makes a tombstone. The flag is cleared in one place for a copy that is adopted, damaged or deleted.

## Which blocks

Gateways now also report reads of archived blocks, as soft state that costs no transaction. The writer notes a block once its decayed bytes reach eight times its length,
so the two copies cost at most a quarter of what customers have just read, and a backup's single pass never qualifies. The leader takes those notes every second: nothing is scanned.

Counting requests instead would make one pass over a packed block of small objects look hot. The price is that a small object in a large block needs many reads:
5,400 in ten minutes for 100 KB in 64 MiB. The gateways' cache covers that range.

Without eviction, blocks that are read once a week would hold the budget for good. A block that does not fit therefore displaces those of one page of the index
that are read four times less for each byte.

## What they gain

The lab, one run each: 16 nodes with one emulated disk of 10 ms, 1,024 blocks of 128 KiB, 267 reads of 64 KiB a second with Zipf 1.3, and the gateways' cache off.

| Reads, p50 / p99 in ms | Replicated | During the job | Archived | Job, s |
|---|---|---|---|---|
| `hot_replica_budget = 0` | 13.8 / 25.0 | 18.6 / 113 | 17.3 / 125 | 27 |
| **Default** | 13.7 / 25.1 | 18.1 / 80 | 14.8 / **34** | 16 |

Their cost is at most the budget in space, and two copies for each block. A rebuild with hot replicas was not timed.

## Limits

- The thresholds are reasoned, not tuned.
- A failover of the metadata writer forgets the rates, so the next eviction may take a block that is still hot. It comes back.
- A job lists every hot block once; the budget bounds that.
- A block that compaction rewrites loses its hot replicas, and must qualify again.

The deterministic simulation reports random blocks as popular in every schedule, beside its faults, jobs and rollbacks.
