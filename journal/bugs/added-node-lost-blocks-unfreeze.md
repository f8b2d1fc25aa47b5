# A lost node that the backup lacks blocked the unfreeze

**Found by:** an independent tester (a model), restore.

**Symptom:** `fsck` asked for `drain --no-wait`, which failed with `no registered node`. Deletes stayed
frozen.

**Cause:** `fsck` counted configured nodes, and `drain` only registered ones.

**Fix:** while deletes are frozen, `drain` first registers a configured node that the metadata lacks.

**Cost:** none known.

**Test:** `tests/regression/restore/fsck/test_added_node_lost_blocks_unfreeze.py`.
