# A node lost during the unfreeze lost objects

**Found by:** an independent tester (a model), restore.

**Symptom:** one node died while `fsck --force-unfreeze` waited for repair. The freeze ended, and 5 to 9 of
100 objects of the backup were lost.

**Cause:** a block that became unreadable left the awaited set, which counted as progress. Nodes were examined
only before the wait.

**Fix:** the rebuild records every block that a forgotten stripe protects, the sources of shortened blocks
included, and exempts only those that it proved undecodable. One that becomes unreadable refuses the unfreeze.
After the wait, all of them, and all nodes and disks, are examined again. A node that dies after that leaves
two replicas.

**Cost:** one more lookup of each protected block; unmeasured. A node that restarts during the wait can
require another run.

**Test:** `tests/regression/restore/fsck/test_node_lost_during_unfreeze_wait.py`.
