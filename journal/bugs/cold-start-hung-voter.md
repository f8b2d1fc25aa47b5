# A hung disk blocked recovery and force-recover

**Found by:** an independent tester (a model), metadata.

**How it showed:** No service for 75 s after three voters restarted, and `force-recover` was refused.

**Cause:** The hung voter answered probes from memory, so it counted as present but never promised.

**Fix:** A voter reports a stalled disk, and proposals, `force-recover` and `metadata status` count it as absent. As
with a dead voter, four then resume by themselves only with `require_all_voters = false`.

**Cost:** Unmeasured.

**Tests:** `tests/regression/metadata/restarts/test_cold_start_hung_voter.py`; `RecoveryQuorumTest`.
