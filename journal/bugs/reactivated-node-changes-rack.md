# After a restore, a node whose drain was cancelled could change racks

**Found by:** an independent tester (a model), operator fixes.

**How it showed:** A node was drained in the backup and had received pieces since. It was accepted in a wrong rack, and
then refused in its real one.

**Cause:** The check trusted the backup's mode over disks that hold files.

**Fix:** While deletes are frozen, only a node with empty disks can change racks.

**Cost:** A drained node that still has files must wait for the end of the freeze to move.

**Tests:** `test_node_whose_drain_was_cancelled_keeps_its_rack`.
