# A capacity above the file system's size stopped repair

- Found by: an independent tester (a model), repair.
- Symptom: No node was eligible for repair, although the disks were 99% empty.
- Cause: Repair withheld half of the reserve of the configured capacity, which exceeded the whole file system.
- Fix: The reserve follows from the size that a disk can reach, and repair may always use what uploads may use.
- Cost: unmeasured. Nodes report one remaining reserve, so a disk whose reserve is used up still lowers repair's part
  of the node's other reserves.
- Test: `tests/regression/repair/rebuild/test_large_capacity_stops_repair.py`, `src/repair/space_budget_test.cc`.
