# Nodes that were drained during a freeze let a revoked key work

**Found by:** an independent tester (a model), adoption fixes.

**How it showed:** Half of the nodes were drained during a freeze, a key was revoked, and the backup was restored again.
With only those nodes running, the key got 200.

**Cause:** A node [recorded no mode](second-restore-blocks-s3.md) during a recovery.

**Fix:** It records a drain that began after the recovery. A node that was dead throughout its drain still looks like
one whose drain was cancelled, which the same tester showed; that belongs to the [open
case](drained-nodes-revive-revoked-key.md).

**Cost:** None.

**Tests:** `test_drained_nodes_do_not_revive_revoked_key[frozen]`.
