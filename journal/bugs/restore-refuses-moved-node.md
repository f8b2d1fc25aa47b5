# A restore refused a node that had changed racks

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** the node exited with "holds blocks in rack r0", and the objects that had since moved onto it were unreadable.

**Cause:** `RegisterNode` trusted the copies that the backup lists on the node.

**Fix:** while deletes are frozen, a node whose disks have a later incarnation than its record may change racks. `fsck` then
checks the placement.

**Cost:** none.

**Test:** `tests/regression/restore/identity/test_restore_refuses_moved_node.py`; `src/metadata/recovery_test.cc`.
