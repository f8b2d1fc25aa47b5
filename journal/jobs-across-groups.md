# One job over all metadata groups

## Problem

A stripe commits in one transaction, so its blocks must belong to one [group](metadata-groups.md). The links are shared, so one ledger must see all stripes.
A group that is down must delay only its own blocks.

## Options

These were weighed, not measured.

| Option | Why not |
|---|---|
| A segment for each group, in turn | The densest grouping, but every group adds a tail, and one log takes all commits |
| An engine for each group | Their prices and backlogs would have to be merged |
| **One engine; each group's blocks are grouped apart, on top of the others' loads** | |

The first segment has 250,000 blocks for each of up to eight groups, since [layouts](repair-layouts.md) need that density. In a unit test, four groups of
8,000 blocks solve to within 3% of four times one group's time. A forecast's sample ignores groups: divided among them, it would group far worse than they do.

## A group that is down

My first design paused the group's stripes. But a segment then cannot end, its waiting attempts fill the limit of admission, and those without a reservation hold their grants.

Instead, after 3 s without an answer to a probe, the engine skips the group's blocks and the job's next pass lists them again. Its pending requests go on in
the background, each commit followed by an abort, and the metadata decides between the two as after any lost message. The group counts as down until those are
answered. Otherwise a late commit could overtake the listing, and its blocks would count as both archived and deleted.

The job's record keeps each group's last known counters, so a new leader reports them while the group is down. The cost: even a failover of a little over 3 s
sends the group's blocks to the end of the job, and `pending_deletes` of an ended job no longer falls for groups other than the root.

Two bugs came from code that took the stripes so far for its own: the leftovers of an earlier group have no source rack, which the simulation found, and recombination
indexed an array of the current group with them.

## Regrouping off the event loop

Regrouping the last 50,000 blocks held the leader's loop for 0.3 s, usually for no gain ([full-size-job.md](full-size-job.md)). Stripes start while it runs on another thread, and would
spoil most of its result. So it is only a trial there, and is repeated on the loop if it gains 10%. The blocks of dissolved stripes, which nothing else can start, are
regrouped on that thread alone. The loop's delay was not measured again.
