# A waiting PUT of a 0.1.0 gateway can follow a DELETE of its new key (open)

**Found by:** an independent tester (a model), upgrade fixes.

**How it showed:** A PUT of a new key waited for a node, and its client left. A DELETE of the key got 204, and the
object appeared when the node returned.

**Cause:** [The check](abandoned-old-put-commits-late.md) compares the key's versions, and it is absent both times.

**Fix:** Open, for lack of time; every write would have to mark the waiting commits of its keys. The guarantees allow an
unanswered PUT to take effect, so the repetition stays: without it every large PUT that spans its node's upgrade fails.

**Cost:** None.

**Tests:** tests/regression/operations/upgrade/test_repeated_commit_after_delete.py, with expected failures.
