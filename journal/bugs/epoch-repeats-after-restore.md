# An epoch repeated after a restore

**Found by:** an independent tester (a model), recovery.

**Symptom:** a node that was paused during the restore never took a lease from the new leader.

**Cause:** epochs counted on from the backup, and a node follows a new leader only if the epoch differs.

**Fix:** `BeginRecovery` moves the epoch and the revision of the lease by a random step.

**Cost:** epochs are large numbers after a recovery.

**Test:** `tests/regression/restore/service/test_epoch_repeats_after_restore.py`; `src/metadata/recovery_test.cc`.
