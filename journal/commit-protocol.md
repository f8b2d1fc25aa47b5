# Commit protocol: the archiver's side

## Problem

An attempt has to be recorded before it writes a file, or a node's reconcile would take the file
for garbage. Its commit has to survive timeouts, a deposed leader and deletes that race with it.
Neither may leave a link idle: a lab stripe holds its uplink for well under a second, so each 10 ms
between "flow finished" and "next flow started" costs more than 1% of the batch.

## Opening without a round trip

The parity nodes are chosen at admission, so the obvious order is admit, open (one replicated
transaction), send tasks. The grant idles for that transaction.

| Option | Verdict |
|---|---|
| Open, then run | Safe; one transaction of idle time per stripe. Still used for plans with moves, and when the pool below is empty. |
| Open and run concurrently | Unsafe. A file can exist before its record; reconcile tombstones it, reclaim deletes it and purges the tombstone, the late open succeeds, and a report made before the delete commits a stripe that lacks a parity. Very unlikely, but excluded only by timing. |
| Let nodes hold the file until a "publish" message | Safe; one more control message per parity, on links whose control reserve is scarce. |
| **A pool of attempts opened ahead with four copy IDs and no nodes** | Chosen. The tasks start at once, and a concurrent open binds the IDs to nodes. |

The pool costs a second transaction per stripe (batched). If the leader dies before the binding,
the file is unknown and harmless; nodes reconcile after each change of epoch to collect it. The gain
was estimated from the transaction latency and not measured by itself.

For the same reason `RunTask` returns when a node has finished *sending*. Sync, read-back and the
report come through a second call, and overlap with the next stripe.

## Unknown outcomes

`StripeAttempt` ends only on a state that the metadata service recorded. Timeouts repeat the commit;
any other error leads to an abort, whose answer may be "committed". The attempt never names a copy
to delete: the only input of `ReclaimQueue` is a record in the state TOMBSTONED.

The fingerprint check runs once, inside the commit transaction. A second check in the archiver would
add nothing, and would need 32 more bytes for each block of the batch in memory.

## Block versions

The first design kept each block's version from the selection. But repair after a node loss changes
the version of every block that had a replica there: 3% of the blocks on 100 nodes, so 26% of the
stripes would do their whole transfer and then be refused. The second looked the ten blocks up
between the run and the commit, which checked nothing more. The commit now has no versions: it checks
that each block exists and is in no stripe, and checks the 14 copies themselves.

## Deletes during a job

Wrong guess: that a deleted block is cheap to discover by failing. In the first lab-faults run 260 of
646 aborted attempts were "no such file" for a deleted object, against 198 commits. Options were a
lookup before admission (on the critical path) or a change feed. The reclaimer already is one: it
sees each deleted block's tombstones within a second, and a sorted index (4 bytes a block) maps them
to the batch. The same run had 80 aborts on one corrupt disk, one per piece, so a bad copy of an
existing block now also keeps its node out of plans for 1 to 8 s.

## Job state

Only the selection, the state and a few statistics are stored. Archived blocks leave the selection
index, and the byte counters are kept by the commit transaction, so a new leader simply selects
again and the totals stay exact. A stored work queue would have cost a write per stripe.

## Testing crashes at each step

Crash points inside each role would test one role at its own steps. Instead the leader has five stop
points at which it stops itself with SIGSTOP; the test then kills the leader, all nodes, all metadata
members or everything. The 20 cases are `tests/integration/test_archive_crash_*.py`.
