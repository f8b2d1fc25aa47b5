# A restore dropped share overrides

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** after a restore, a job ran at the configured share, although `set-share` had lowered it.

**Cause:** only the metadata held the overrides.

**Fix:** they are a policy record, like [a revocation](k12-restore-revives-revoked-key.md). The latest one wins, and its return
deposes the archiver leader, which reads the overrides only when it starts.

**Cost:** `set-share` returns after the next heartbeat of three nodes; unmeasured.

**Test:** `tests/regression/restore/keys/test_restore_drops_share_override.py`; `src/metadata/policy_test.cc`.
