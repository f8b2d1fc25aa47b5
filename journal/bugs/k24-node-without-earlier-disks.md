# The unfreeze ignored disks that no record names

**Found by:** an audit (a model); reproduced by an independent tester (a model), restore.

**Symptom:** every node had only disks that were added after the backup. After `disk replace`, the unfreeze
succeeded with 20 of 20 objects unreadable.

**Cause:** only an earlier disk of the node lists the added ones.

**Fix:** no process can find such a disk, so the unfreeze goes by the evidence: it is refused while objects
are unreadable and any removed or drained disk is unchecked. This also covers a removed disk that was added
again after the backup.

**Cost:** objects deleted since the backup look the same. On a cluster that has ever removed a disk they must
be deleted again before the unfreeze, or it needs `--accept-data-loss`.

**Test:** `tests/regression/restore/fsck/test_node_without_earlier_disks.py`.
