# Deletes during an archival attempt

Times are single runs of

    stripeline-lab run scenarios/lab-faults.toml --seed 20 --scale 0.4 --set data.cold_size=4GiB --quick --report R

on eight cores. Its bound is 41 s.

## Problem

A stripe that exists only in slow racks took 60-100 s an attempt, and a delete or overwrite of any of
its blocks made the commit fail. The run reached 91% in about 110 s and then crawled: of four runs one
finished, in 233 s, and three were stopped at 300, 400 and 560 s. In the one stopped at 300 s, 20
attempts were refused at the commit, after their whole transfer.

## Options

| Option | Verdict |
|---|---|
| Cancel the attempt when the reclaimer sees the tombstone | Wastes half as many bytes, and still makes no progress once deletes are frequent enough |
| Shorter attempts, one at a time on a slow link | Lowers the probability only. A 64 MiB block on a busy 1 Gb/s uplink takes seconds at best |
| Replace the deleted block by zeros | The parities already contain it, so it would have to cross the slow uplink again |
| Commit without the deleted block's copy and let repair decode it | A stripe would start with 13 pieces, and the decode costs more than the stripe did |
| Delay every delete by a fixed time | Holds the space of all deleted data, and no delay is long enough for every link |
| **The open attempt pins its inputs** | Chosen |

Only the last was built. A delete hides the object at once and marks a pinned block `deleted`. The
commit then stores the stripe exactly as a delete just after it would have left it, so reads, repair and
compaction have no new case. An abort erases the block. All three replicas stay, because the plan may
read any of them.

A pin is one key per block, whose value is the attempt. A later attempt replaces it: two open attempts
on a block occur only just after a change of leader, and the earlier one cannot commit. That makes a
delete pay one point lookup, not a scan. An attempt pays ten puts, ten deletes and thirty reads.

Opening also refuses a block that is already deleted, which cancels the tasks within one transaction
time. Before, a node that had opened the file sent it to the end.

## Result

| Version | Time | Attempts refused at the commit for a delete |
|---|---|---|
| Before | Stopped at 300 s | 20 |
| Pins | 226 s | 0 |
| Pins and the [write window](write-window.md) | 170 s | 0 |

With the later changes to planning, admission and pacing it takes 138 s.

The first guess was that deletes were the whole cause. They made the tail endless, but the attempts were
long for another reason, which the write window removes.

`models/commit.pml` has the delete, and fails if a delete ignores the pin or an abort keeps the deleted
block. In 200 simulated schedules, 49 of 836 stripes commit with a deleted block.
