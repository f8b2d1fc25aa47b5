# `status` called running nodes down after a failover

**Found by:** A known issue, reproduced by an independent tester (a model), disks.

**How it showed:** Up to 8 of 8 running nodes were `down` just after the metadata writer was killed.

**Cause:** A node without a heartbeat in the new term was shown as `down`.

**Fix:** It is `unknown` until its heartbeat arrives or is overdue.

**Cost:** A new value of `state` in `status --json`.

**Tests:** tests/regression/operations/monitoring/test_status_after_writer_change.py.
