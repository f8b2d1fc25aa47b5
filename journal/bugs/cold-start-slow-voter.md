# One slow disk blocked a cold start

**Found by:** an independent tester (a model), core.

**How it showed:** With syncs of 2 to 3 s on one voter, no request succeeded in 40 s after all five restarted, and
`force-recover` was refused.

**Cause:** A cold start needs five promises, each takes two syncs, and the proposer waited a fixed 2 s. A forced recovery
left out the slow voter in the same way, even if only it had the latest writes.

**Fix:** The timeout doubles, up to 16 s, with each proposal that fails by it. The request carries it, so that the
other voters' promises last as long. A forced recovery waits 16 s at once. A still slower voter shows as `stalled`.

**Cost:** If a proposer dies after such failures, the next proposal waits up to 19 s instead of 5 s; unmeasured.

**Tests:** `tests/regression/metadata/restarts/test_cold_start_slow_voter.py`.
