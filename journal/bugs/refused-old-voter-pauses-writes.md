# An old voter's refused proposals paused all writes

**Found by:** an independent tester (a model), core.

**How it showed:** With three voters upgraded, one of 0.2.0 returned with an empty disk. No PUT succeeded afterwards.

**Cause:** [An earlier fix](upgrade-added-voter-of-old-release.md) made upgraded voters refuse its proposal. It retried every
50 ms, and each attempt first stopped the writer for another second.

**Fix:** A writer drains at most once a minute for each proposer; a proposal that succeeds ends its tenure anyway.

**Failed attempt:** Accepting the proposal once three voters with data report the same list. An independent tester (a model), voters, then
[lost writes](reverted-voter-change-loses-writes.md), and that rule was removed. So the empty voter stays out until it is upgraded.

**Cost:** A proposer that keeps being refused pauses writes for 1 s each minute. If it then succeeds without a drain, reads may
wait for the new generation. Both are unmeasured. While it is refused, the other old voters that promise it stay out.

**Tests:** `tests/regression/operations/upgrade/test_refused_old_voter_pauses_writes.py`; the voter's return is an expected failure.
