# A drain can use most of a reserve

**Found by:** an independent tester (a model), repair.

**How it showed:** On a file system of 100 MiB that other files had filled, a drain left 1.35 MiB instead of 5.

**Cause:** Repair estimates the full reserve from the node's own bytes, which matters below 40 GiB.

**Fix:** None yet. Nodes would have to report it. The estimate stays, because the earlier one stopped all repair.

**Cost:** None.

**Tests:** `tests/regression/test_drain_uses_whole_reserve.py`, an expected failure.
