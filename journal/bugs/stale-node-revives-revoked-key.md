# A node that had missed a revocation revived the key

**Found by:** an independent tester (a model), review of the recovery of revocations.

**Symptom:** after a restore, a revoked key worked while only a node that had missed the revocation ran.

**Cause:** the wait ended 2 s after any node ran, whether or not it had returned its records.

**Fix:** the quorums intersect. `key revoke` and `set-share` warn unless a majority of the active nodes, and at least three, has
stored the record. A recovery waits until fewer than that many have not returned their records. Waiting for all but two nodes was
rejected, because one rack would then stop S3. The quorums need not intersect if many nodes or disks were replaced in between.

**Cost:** after a recovery, S3 is unavailable until half of the active nodes run, or the others are drained. Unmeasured.

**Test:** `tests/regression/restore/keys/test_policy_recovery.py`; `src/metadata/policy_test.cc`.
