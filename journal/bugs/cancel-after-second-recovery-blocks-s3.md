# A drain could not be cancelled after a second recovery

**Found by:** an independent tester (a model), reviewing a changed test.

**How it showed:** After a restore, a node was drained, another node's mark started a second recovery, and the drain was
cancelled. S3 stayed unavailable with half of the nodes running. A wait in the test had hidden this order.

**Cause:** During a recovery, `meta` told a node that it is active only if its drain had begun in the latest one.

**Fix:** `meta` always tells an active node so. [The node decides](stale-node-quorum-revives-key.md) whether it has
every record.

**Cost:** None.

**Tests:** `test_returned_node_counts_toward_half` in tests/regression/restore/keys/test_cancelled_drain_blocks_s3.py, in both
orders.
