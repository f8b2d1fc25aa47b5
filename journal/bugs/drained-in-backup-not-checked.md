# fsck skipped nodes that the backup had as drained

**Found by:** an independent tester (a model), restore.

**Symptom:** a drain was cancelled after the backup, and two other nodes were lost. The unfreeze succeeded
with 2 to 5 of 100 objects unreadable, although 12 pieces of each stripe existed.

**Cause:** `CheckDisks` skipped drained nodes, so their pieces were missing from the forgotten stripes.

**Fix:** while deletes are frozen, a running node is checked in any mode. If a node that was drained before
the recovery is down and objects are unreadable, the unfreeze is refused. `NodeRecord.drain_recovery_number`
tells such a drain from one by which the operator gives a node up after the recovery.

**Cost:** one added field of a stored record.

**Test:** `tests/regression/restore/fsck/test_drained_in_backup_not_checked.py`;
`test_a_stopped_node_that_the_backup_has_as_drained` in `tests/integration/test_restore_adoption.py`.
