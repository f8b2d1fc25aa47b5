# A waiting PUT of a 0.1.0 gateway overwrote a later one

**Found by:** an independent tester (a model), upgrade fixes.

**How it showed:** While a node was down, a PUT's client timed out and a second PUT of the key got 200. The first
committed over it when the node returned.

**Cause:** [An earlier fix](upgrade-fails-puts.md) makes that gateway repeat its commit for 15 s, and it does not check
its client.

**Fix:** The writer remembers the key's version at the first refusal, and ends the repetition once it has changed. A new
writer does not inherit that memory; the guarantees allow an unanswered PUT to take effect.

**Cost:** Such a PUT gets 503 even if its client still waits.

**Tests:** `test_repeated_commit_keeps_later_put` in tests/regression/operations/upgrade/test_upgrade_fails_puts.py.
