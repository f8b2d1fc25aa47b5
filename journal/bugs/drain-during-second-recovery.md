# `drain` failed just after a restore

**Found by:** CI.

**How it showed:** One run ended with "the metadata was recovered after the cluster view was loaded".

**Cause:** A running process's history mark begins a second recovery shortly after the forced one, and the command gave
up on any recovery.

**Fix:** It starts again, by name, unless it is already waiting for the drain.

**Cost:** None.

**Tests:** `tests/regression/restore/identity/test_drained_forgotten_node_returns.py`, which meets the race only now and then.
