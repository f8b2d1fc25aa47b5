# One absent disk stopped its node's scrub

- Found by: an independent tester (a model), disks.
- Cause: One unchecked copy failed the whole page.
- Fix: Unavailable disks are skipped, and a failed batch is verified copy by copy.
- Cost: unmeasured.
- Test: `tests/regression/repair/checks/test_scrub_skips_healthy_disks.py`.
