# A disk drain never ended after a lost file

**Found by:** an independent tester (a model), disks.

**Symptom:** `drain --disk` printed "1 copies left" for an empty disk until the node restarted.

**Cause:** The drain waited for the node's file count, which only an unlink lowered.

**Fix:** The drain ends once the copy index has nothing for the disk; see [the quarantine
case](disk-drain-waits-for-quarantine.md). Each reconcile also corrects the count and the used bytes, for each subdirectory
that did not change during the listing.

**Cost:** Unmeasured. A reconcile reads the attributes of a subdirectory's files only if its count differs.

**Tests:** `tests/regression/repair/drain/test_disk_drain_hangs_after_lost_file.py`; `src/store/piece_store_test.cc`.
