# A drained disk adopted replicas after a restore

**Found by:** an independent tester (a model), recovery.

**Symptom:** Disks that the backup had as drained adopted replicas and stayed `drained`. `disk remove` then lost 62 of
93 replicas.

**Cause:** `OfferFiles` ignored the disk's mode.

**Fix:** An adoption, or a copy found on another disk, makes a drained disk or node draining again. Refusing the file
was rejected: it may be a block's last. While deletes are frozen, adoption may be unfinished, so a serving disk cannot
be removed.

**Cost:** After a restore, `disk remove` of a serving disk must wait for `fsck`.

**Tests:** `tests/regression/restore/fsck/test_drained_disk_adopts_copies.py`; `src/metadata/copy_holder_test.cc`.
