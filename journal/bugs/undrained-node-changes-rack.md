# After a restore, an undrained node can change racks

**Found by:** an independent tester (a model), deletes and restore.

**How it showed:** Three nodes with a wrong `rack` were accepted, five of six stripes became unsafe, and the nodes were
then refused in their real rack.

**Cause:** [The fix for moved nodes](restore-refuses-moved-node.md) takes any later incarnation for a lost move.

**Fix:** Each disk stores the rack of its node's last registration, in a file of its own because 0.2.0 refuses unknown keys
in `identity`. While deletes are frozen, `CheckRackChange` compares the declared rack with that of the most recently used
accepted disk, also for a node that the backup lacks. A node may still move if all its disks are present and empty, or once
it is drained. If 0.2.0 or earlier last ran on the disks, the rack is unknown and any is accepted, as before.

**Cost:** One synced file for each disk, written once; unmeasured.

**Tests:** `tests/regression/restore/identity/test_undrained_node_changes_rack.py`; `RackChangeTest` in `src/metadata/recovery_test.cc`.
