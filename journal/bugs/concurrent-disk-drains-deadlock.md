# Disk drains on all three holders never ended

- Found by: an independent tester (a model), disks.
- Cause: Every holder was reserved as a source.
- Fix: Only one is.
- Cost: unmeasured.
- Test: `tests/regression/repair/drain/test_concurrent_disk_drains_deadlock.py`.
