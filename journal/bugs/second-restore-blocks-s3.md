# Two restores in a row left S3 waiting for nodes that ran

**Found by:** an independent tester (a model), quarantine fixes.

**How it showed:** A backup with six of nine nodes drained was restored, and then one in which they were active. S3 and
`fsck` waited for half of the nodes.

**Cause:** The nodes recorded the first backup's modes as their [drain](drained-nodes-revive-revoked-key.md).

**Fix:** A node records no mode from before the recovery while the metadata is recovering.

**Cost:** None.

**Tests:** `test_a_stopped_node_that_the_backup_has_as_drained`, which waits for ever without it.
