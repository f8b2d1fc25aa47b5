# A second policy secret dropped revocations

**Found by:** an independent tester (a model), review of the recovery of revocations.

**Symptom:** a revocation was lost if a backup of 0.2.0 was restored before it, and a newer backup after it.

**Cause:** the first restore drew a second secret, so the newer backup could not verify the record.

**Fix:** [a majority of the nodes](node-forges-policy.md) confirms such a record.

**Cost:** a node drops its copy once it has voted, so such a record can be lost if fewer than a majority vote and the metadata
is then restored again (by reading). Unmeasured.

**Test:** `tests/regression/restore/keys/test_policy_recovery.py`; `src/metadata/policy_test.cc`.
