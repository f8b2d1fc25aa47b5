# A swap lost the path of an added disk

**Found by:** an independent tester (a model), disks.

**Symptom:** After a restart with a configured and an added mount swapped, one disk stayed `absent`, and objects were
unreadable.

**Cause:** A recorded path was probed only while its own disk was missing, and the record then forgot that path.

**Fix:** While any disk is missing, the node probes all recorded paths. The record keeps a path that was left free, under the
displaced disk, so one that is mounted later is found too. An empty directory that a disk has left is not offered as a new
disk.

**Cost:** Unmeasured.

**Tests:** `tests/regression/node/disks/test_swapped_added_disk_is_lost.py`; `src/metadata/disks_test.cc`.
