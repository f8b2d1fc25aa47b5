# `status` counted dead nodes' space

**Found by:** An independent tester (a model), as a lead.

**How it showed:** The used and free space stayed the same after nodes died.

**Cause:** `status` summed each node's last heartbeat, however old.

**Fix:** A node that is down has no space or copies in `status`. Its `disks` keep their last figures, in the state
`unknown`.

**Cost:** Not measured.

**Tests:** tests/regression/operations/monitoring/test_status_counts_dead_space.py.
