# A gateway kept its node IDs through a restore

**Found by:** an independent tester (a model), restore.

**Symptom:** 18 to 53 of 150 PUTs acknowledged after a clean `fsck` were unreadable once the gateway
restarted.

**Cause:** added nodes registered again in another order, and `topology_version` returned to its earlier
value. The gateway kept its addresses, and the commit passed because the nodes had equal incarnations.

**Fix:** `BeginRecovery` runs in every forced recovery and detected rollback, and moves `topology_version` by
a random step. Incarnations assigned afterwards are unique in the cluster, so a commit refuses a copy that a
gateway sent to the wrong node before its next poll. Both also protect gateways of earlier releases. The
gateway tolerates open blocks on node IDs that no longer exist, and `fsck` and `drain` stop at a recovery.

**Cost:** incarnations are large numbers after a recovery. A PUT that meets the stale view fails and must be
retried.

**Test:** `tests/regression/restore/service/test_stale_node_ids_after_restore.py`; `src/metadata/recovery_test.cc`.
