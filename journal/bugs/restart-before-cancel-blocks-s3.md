# A node that restarts between its drain and the cancellation does not count (open)

**Found by:** an independent tester (a model), restore fixes.

**How it showed:** After a restore, with exactly half of the nodes running, one of them was drained, restarted and put
back. S3 stayed unavailable until the absent nodes were drained.

**Cause:** After its restart the node cannot tell this drain from one before the restore, and [such a node must not
count](stale-node-quorum-revives-key.md).

**Fix:** Open. That fix caused this, and stays because a revoked key that works is worse. Storing the fact on disk was
rejected: it would then outlast a second restore.

**Cost:** None.

**Tests:** tests/regression/restore/keys/test_restart_before_cancel_blocks_s3.py, an expected failure.
