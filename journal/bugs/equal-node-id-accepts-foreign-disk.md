# A node accepted another node's disk that had its ID

**Found by:** an independent tester (a model), hosts and disks.

**Symptom:** two nodes swapped IDs between two restores. With a wrong mount, one took over the other's disk and retired its own.

**Cause:** equal node IDs sufficed. The name on the disk served only to accept it.

**Fix:** a disk that names another node is refused unless the registering node has a record of its disk ID.

**Cost:** a node that the backup lacks must keep its name. A disk that only 0.2.0 or earlier has registered has no name, and is
judged by its ID as before. Time: unmeasured.

**Tests:** `tests/regression/restore/identity/test_equal_node_id_accepts_foreign_disk.py`.
