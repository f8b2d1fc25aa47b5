# An old copy of a machine displaced the running node after a second restore

**Found by:** an independent tester (a model), hosts and disks.

**Symptom:** the copy registered at once, and reported the running node's 20 copies as missing.

**Cause:** incarnations were ordered by value, but one from another restore can be larger than a later one.

**Fix:** `RankIncarnation` orders those since the last recovery after all others. The checks for a copied machine, a duplicate
disk and a change of racks use it.

**Cost:** unmeasured.

**Tests:** `tests/regression/restore/identity/test_clone_displaces_node_after_restores.py`; `src/metadata/disks_test.cc`.
