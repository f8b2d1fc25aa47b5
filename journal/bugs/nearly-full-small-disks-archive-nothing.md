# File systems at 96% archived nothing, with exit status 0

- Found by: an independent tester (a model), disks.
- Cause: The last 5% were withheld from archival.
- Fix: Maintenance leaves 1%, and the command fails if every stripe failed (that exit status has no test).
- Cost: unmeasured.
- Test: `tests/regression/archival/jobs/test_nearly_full_small_disks_archive_nothing.py`.
