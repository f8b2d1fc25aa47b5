# A path selected an absent disk

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** After a dead disk's path had gone to another disk, `drain --disk PATH` and `disk remove` succeeded, and the disk
at PATH kept its copies.

**Cause:** Both records had the path, and `SelectDisks` took the first.

**Fix:** `meta` gives a displaced disk the path that the move has left free, so paths stay unique and `disk replace` works at
the empty mount point. A path that two records still have, as an earlier release may have left them, is refused.

**Cost:** None measured. An absent disk may be listed at a path where it never was.

**Tests:** `tests/regression/repair/drain/test_disk_path_selects_absent_disk.py`; `src/metadata/disks_test.cc`.
