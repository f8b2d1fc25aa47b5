# The features of 0.3.0 together, under faults

Slot moves, slot reuse and merged blocks, expiration and retention, `STANDARD_IA`, shared blocks, hot replicas and public reads were each
tested mostly alone. This check, by someone who wrote none of them, ran them together on one overloaded machine. It measured no speeds.

## The promises and their checks

| Promise | Check |
|---|---|
| Exact bytes; each key is linearizable; listings are complete | Every byte of every read. A search for a linearization of each of 971 keys and one re-created bucket, with listings and copy sources as reads. A planted stale read fails it. |
| Nothing expires early, and everything due expires | Reads within 1.5 s before the earliest possible deadline; an empty prefix at the end |
| `undelete` is exact and keeps newer objects | Bytes, ETag, `Last-Modified` and the reported count, also with `--replace` and after expiration |
| Private data stays private | Anonymous reads of every key, also right after a withdrawal; reads, listings, copies and deletes with a key that has only `put` |
| Usage equals the listing | For each bucket, once quiet |
| Stripes are whole; two nodes may be lost | An independent encoding of every parity, `fsck`, and a read of everything with two nodes down |
| Nothing leaks | After deleting everything, the counters are 0 and every file belongs to an open write |
| A restore keeps every undeleted object | The runbook for one group or both, with a backup from before or after a rebalance, and with no or two lost nodes |

## Runs

| Runs | Commits | Result |
|---|---|---|
| 7 of 100 to 150 s: 18 nodes, 3 gateways, growth from 1 to 3 or 4 groups (in five runs followed by random slot targets), archival, compaction, drains. 227,000 requests, 1,206 undeleted objects. 322 faults: kills, pauses, partitions, wiped, corrupted and rolled-back disks. | ce00e242 to 7fda35e5 | Only finding 5. The first two runs kept the default quarantine, so they say nothing about leaked files. |
| 13 seeds of the restore | ce00e242 to 7fda35e5 | Findings 2 and 3; both seeds pass after the fixes |
| `fault_simulation --moves --lifecycle`, 2 to 4 groups, 90 seeds | e8a674cd, b60b6b53 | All pass |
| `fault_simulation --moves --rollbacks`, 90 and 24 seeds | 086223f5, b60b6b53 | Seeds 7000 and 7083 destroyed an acknowledged write in the first build, before 7d4c532c and 7626deb5. The 24 later seeds pass. |

## Findings

1. **A new group expired objects early.** It started its expiration clock at cluster time. After all clocks stepped 90 days ahead, the old groups held back, but a
   rebalance lost 16 of 40 objects with a 30-day rule and 15 of 40 that were retained for 7 days. Each batch of a move now carries the source's clock, and the
   destination goes back to it if it leads by over a minute (7fda35e5). That can only delay expiration, until `lifecycle sync-clock`. Holding the move instead
   would have blocked a rebalance after every outage. Wrong clocks on only the new group's voters were harmless, because cluster time is the root's.
2. **`fsck` never passed after restoring the giving group with two lost nodes.** Blocks that no object used had their last copy on a lost node, so they were not
   dropped, and both drains never ended. Fixed in 293288b2.
3. **A restored group kept blocks that another had released.** Three stripes outlived every object. Fixed in 7d4c532c.
4. **Restoring a group other than the root suspends no anonymous read,** although the manual said so. Objects that were made private after the backup were served
   at once. The runbook now has `public block` before such a restore; the behavior is unchanged.
5. **A GET said `NoSuchKey` after HeadBucket had said 404,** once. The DeleteBucket was not yet acknowledged, and a voter of group 1 was cut off. The key was absent
   either way, so no promise is broken. Without that read the history is linearizable.

A wrong guess: that a giving group, restored to before its move, would purge its stale retained records and so free blocks of objects that the new owner had
undeleted. It does not. It does purge its own due records during the freeze, before an operator can repeat a lost `undelete`.

## Changed tests

No fault test of af7c7f7b is weaker for the schedules that it had. `FlowPacerPauseTest` now gives half of its seeds to flows with a minimum rate.
The simulation's exemptions for lost blocks and unused bytes apply only with `--moves`.

Three new tests were relaxed after they first landed: `test_short_blocks_are_merged` (fewer stripes, not a fifth fewer), the test of slot reuse (bounds
for exact counts), and the browser test (always one group).

## Not covered

Restores under load; a rolling upgrade with these features; form uploads, CORS and nightly transitions under faults; more than two lost nodes; power loss; slow racks;
and moves of more than a few thousand names.

## Again, after the larger batches of a move

On 9d0a7c83, two further runs of the same load with random moves under faults (seeds 21 and 22; 72,800 requests) had no violation. Seeds 7000 to 7023 and 7083 of `fault_simulation --groups 3 --moves --rollbacks` pass.
