# An early `set-share` dropped the other overrides

**Found by:** an independent tester (a model), review of the recovery of revocations.

**Symptom:** after a restore, a `set-share` for one rack before the nodes started discarded the override of the cluster.

**Cause:** the leader stored the backup's list of overrides with a later time than that of the nodes' record.

**Fix:** the metadata stores no override until the nodes have returned their records. A merge was rejected, because the leader's
list does not show a reset, or a change to the backup's value.

**Cost:** after a recovery, `set-share` waits for the nodes and can time out. Unmeasured.

**Test:** `tests/regression/restore/keys/test_policy_recovery.py`; `src/metadata/policy_test.cc`.
