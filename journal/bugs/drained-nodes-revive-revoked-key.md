# Nodes that were drained since the backup let a revoked key work

**Found by:** an independent tester (a model), operator tools.

**How it showed:** Half of the nodes were drained and stopped, and then a key was revoked. After a restore those nodes
started first, and the key deleted an object.

**Cause:** The nodes that had stored the revocation were a majority of the active ones, but the restored metadata waited
for half of the nodes of the backup. The two sets had no node in common.

**Fix:** A node records on its disks that it is being drained. From then on it does not count among the nodes that have
answered, until it is active and current outside a recovery. A node that was dead throughout its drain cannot know, and
still counts.

The first version also made that record from the restored metadata's modes, and so waited for ever after a cancelled drain;
test_restore_adoption.py showed it. A node whose drain was cancelled now answers for a drained one. Two of those tests no
longer wait for the gateway while only drained nodes run.

**Cost:** If over half of a backup's nodes have been drained since, S3 waits until they are drained again.

**Tests:** `test_drained_nodes_do_not_revive_revoked_key`; its case with nodes that are down is an expected failure. The
restored metadata cannot tell that case from the loss of the other nodes, so only waiting for every node would fix it.
`test_node_drained_while_down_before_backup_does_not_revive_revoked_key` passes since
[added nodes count as pending](stale-node-quorum-revives-key.md). A node that was dead throughout a drain before the backup still
looks like one whose drain was cancelled, and answers for a drained one.
