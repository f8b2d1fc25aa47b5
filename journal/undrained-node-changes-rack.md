# After a restore, an undrained node can change racks

**Found by:** an independent tester (a model), deletes and restore.

**How it showed:** Three nodes with a wrong `rack` were accepted, five of six stripes became unsafe, and the nodes were
then refused in their real rack.

**Cause:** [The fix for moved nodes](restore-refuses-moved-node.md) takes any later incarnation for a lost move.

**Fix:** None yet. A disk's identity would have to record the rack in which its node last registered. The earlier fix
stays, because its bug made objects unreadable without any mistake.

**Cost:** None.

**Tests:** `tests/regression/test_undrained_node_changes_rack.py`, an expected failure.
