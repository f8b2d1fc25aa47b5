# A tombstoned replica kept compacted objects unreadable after a restore

**Found by:** an independent tester (a model), adoption fixes.

**How it showed:** One node was down from before the backup until the restore. 117 of 360 objects stayed unreadable with
every node running, and the freeze did not end.

**Cause:** `fsck` [refuses a replacement](node-replaces-block.md) while the block has a file. It counted tombstoned
files, which are neither adopted nor, during a freeze, deleted.

**Fix:** Tombstoned files do not count.

**Cost:** None.

**Tests:** tests/regression/restore/fsck/test_compacted_files_after_restore.py.
