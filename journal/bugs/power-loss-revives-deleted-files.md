# A power loss revived deleted files

**Found by:** an independent tester (a model), core.

**Symptom:** after a power loss, 20 of 20 deleted files were back, and stayed for the quarantine.

**Cause:** `PieceStore::DeletePieces` returned without syncing the directories.

**Fix:** it syncs each directory of the batch once, after all removals, and also for a file that is already absent.

**Cost:** up to one directory sync per deleted file; unmeasured.

**Test:** `tests/regression/space/deletion/test_power_loss_revives_deleted_files.py`.
