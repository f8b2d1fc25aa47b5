# A disk drain waited for the quarantine

**Found by:** an independent tester (a model), disks.

**Symptom:** The drain of a disk that had returned after its copies were rebuilt did not end, although no block listed a copy
on it.

**Cause:** It waited for the disk's file count, which includes quarantined files for three days.

**Fix:** `DiskDrain` consults the copy index: it waits for the disk's tombstones, and for the writes that were open when the
last block left. The index does not know the disk of an open write, and a busy node always has one, so later ones are
ignored.

**Cost:** A second scan of the node's copy index in the last seconds of a drain; unmeasured.

**Tests:** `tests/regression/repair/drain/test_disk_drain_waits_for_quarantine.py`; `src/repair/disk_drain_test.cc`.
