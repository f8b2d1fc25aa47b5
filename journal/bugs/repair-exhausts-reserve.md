# A full cluster could not archive after repair

- Found by: an independent tester (a model), disks.
- Cause: Repair took the whole reserve.
- Fix: `SpaceBudget` withholds half of it, and counts unreported outputs. On a full cluster, repair therefore stops earlier.
- Cost: unmeasured.
- Test: `tests/regression/repair/rebuild/test_repair_exhausts_reserve.py`.
