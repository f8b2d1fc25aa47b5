# A new node accepted another node's disk of 0.1.0

**Found by:** an independent tester (a model), backup, restore and upgrade.

**How it showed:** While deletes were frozen, the node started on the disk and rewrote its identity.

**Cause:** A disk without an ID never counted as recorded for its owner.

**Fix:** It counts if its owner has a record of such a disk. Nodes that the backup predates can swap IDs, so the record
of a renumbered disk has the incarnation from which an identity file means that disk.

**Cost:** A new field of the disk record.

**Tests:** `tests/regression/restore/identity/test_foreign_format_1_disk.py`; `DisksTest.FrozenClusterTellsDisksWithoutIdByTheirOwners`.
