# A node that was drained after a restore could not return

**Found by:** an independent tester (a model), operator tools.

**How it showed:** A node that the backup lacked was down and drained. Later it was refused for its previous ID, or kept
the record of a disk that never existed.

**Cause:** `drain` registers such a node without disks, which looked like a registration of version 0.1.0 and used up
its first one.

**Fix:** That record is marked as a placeholder. The node's own registration replaces its disks, and accepts those of a
previous ID that no other node has recorded.

**Cost:** A new field in `NodeRecord`.

**Tests:** `tests/regression/restore/identity/test_drained_forgotten_node_returns.py`.
