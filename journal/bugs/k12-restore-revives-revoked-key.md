# A restore revived revoked keys

**Found by:** an independent tester (a model), restore. The manual had it as a limit.

**Symptom:** a key that was revoked after the backup worked again after the restore.

**Cause:** only the metadata held the revocation.

**Fix:** each revocation adds a signed policy record (`src/metadata/policy.h`), which every node stores on each disk. A
heartbeat's answer has a digest of the records; a node whose digest differs fetches what it lacks and returns what the metadata
lacks. After a recovery no key is valid until [enough nodes](stale-node-revives-revoked-key.md) run. A file beside the voters was rejected, because a restore is
often onto new machines. Revocations by earlier releases have no record.

**Cost:** `key revoke` waits for the next heartbeat of three nodes. S3 pauses for a few seconds after a recovery, and until a node
runs. Each change costs every node one transaction and one file per disk; unmeasured.

**Test:** `tests/regression/restore/keys/test_restore_revives_revoked_key.py`; `src/metadata/policy_test.cc`.
