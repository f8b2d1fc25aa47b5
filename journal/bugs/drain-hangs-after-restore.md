# `drain` hung without a cause after a restore

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** Before `fsck`, `drain` printed "12 copies left" until it was killed, although no block listed the node. Once
it also waited for over 30 s after the unfreeze.

**Cause:** A drain waits for the node's tombstones, which are not deleted during a freeze, and for its open writes, which
include those of the backup until they expire. The command examined only the copies of blocks.

**Fix:** The command fails with the cause if only frozen deletes are left; the drain stays in force. Otherwise it prints
the deletes and writes that it waits for. The wait for writes remains, up to 10 minutes for abandoned ones: a gateway that
ran through the restore may still commit them.

**Cost:** No further requests.

**Test:** `tests/regression/restore/fsck/test_drain_hangs_after_restore.py`.
