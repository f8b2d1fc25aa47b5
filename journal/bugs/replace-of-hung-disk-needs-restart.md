# A hung disk's replacement was never probed

**Found by:** an independent tester (a model), disks.

**Symptom:** The new disk stayed `expected` until the node restarted.

**Cause:** A path was not probed again while its earlier probe hung.

**Fix:** It is probed again once the mounts at or above it have changed, or `disk add` or `disk replace` has named it.
Retries by time were rejected, since each would leave a hung thread.

**Cost:** One read of `/proc/self/mountinfo` every 2 s while a disk is missing. Below a symbolic link only the command
counts, so mount first, as the manual says.

**Tests:** `tests/regression/node/disks/test_replace_of_hung_disk_needs_restart.py`; `src/node/mount_table_test.cc`.
