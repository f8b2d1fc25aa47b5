# Nodes without a revocation ended the wait for it

**Found by:** an independent tester (a model), operator tools.

**How it showed:** After a restore, a revoked key got 200 while only these nodes ran: one that had missed the
revocation, after a node was added; an empty replacement; retired nodes whose drain was cancelled. It also did with no
node running, after all nodes of the backup were drained.

**Cause:** The quorum was of the backup's nodes alone. An empty node's lack of records counted as an answer. A retired
node took its agreement with the restored metadata for proof that it had every record.

**Fix:** Configured nodes that have not registered count as pending. A node that starts with only new disks counts as a
former holder. While the recovery waits, a former holder becomes current again only if it was a holder when the recovery
began.

The first version waited for ever if every node had only new disks; test_node_without_earlier_disks.py showed it. The wait now
also ends once every configured node runs and none was drained. Without that last condition, a second tester revived a key with the
retired nodes and the configuration of the backup's date (tests/regression/restore/keys/test_retired_nodes_end_the_wait.py).

**Cost:** If the configuration names nodes that never ran, S3 waits for more of the others after a restore, or for a
`drain --no-wait` of those. One new
heartbeat field.

**Tests:** tests/regression/restore/keys/test_stale_quorum_revives_key.py;
`PolicyTest.ARecoveryWaitsForConfiguredNodesThatTheBackupLacks`.
