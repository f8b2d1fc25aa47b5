# A backup without its objects reported success

**Found by:** an independent tester (a model), metadata.

**How it showed:** After a bit flip in the running writer's `MANIFEST`, `backup` and `restore` exited with 0, and 100 of
100 objects gave 404.

**Cause:** A checkpoint copies the `MANIFEST` from the disk, and the backup never compared the copy's position with the
required one.

**Fix:** The sender checks each checkpoint, and stops with the cause if it lacks flushed entries. The backup compares
position and cluster ID too, which covers a sender of an earlier release. A restore refuses a backup without a log
entry. The backup also took the first voter that claimed to be the writer; by reading, a replaced one made it fail, not
go stale. It now takes the latest.

**Cost:** Unmeasured.

**Tests:** `ACheckpointOfADamagedManifestIsRefused`, `BackupTest`; `tests/regression/metadata/corruption/test_backup_damaged_manifest.py`.
