# A drain that was cancelled during a freeze kept S3 down

**Found by:** an independent tester (a model), last fixes.

**How it showed:** A node whose drain was cancelled during a freeze did not count toward half of the nodes, also after
another restore.

**Cause:** The node was [told of its drain](drain-during-freeze-revives-key.md), but not of the cancellation.

**Fix:** A node that has been drained since the recovery is told its mode, whichever that is.

**Cost:** None.

**Tests:** tests/regression/restore/keys/test_cancelled_drain_blocks_s3.py.
