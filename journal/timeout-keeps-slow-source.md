# Decodes keep reading slow holders

**Found by:** an independent tester (a model), repair.

**How it showed:** With two holders at 20 kB/s, 14 of 19 stripes were still degraded after 200 s.

**Cause:** A timeout suspects all ten senders equally, so the next choice is random.

**Fix:** None yet. The first unfinished hop of the chain should be blamed.

**Cost:** None.

**Tests:** `tests/regression/test_timeout_keeps_slow_source.py`, an expected failure.
