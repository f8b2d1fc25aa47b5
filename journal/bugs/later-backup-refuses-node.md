# The restore of a second backup refused a node

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** two nodes swapped IDs after the restore of an early backup. After the restore of a later one, the node whose disk was
new exited with "belongs to node_id=4, not to 3". In another run, a node that had moved between two restores exited with "holds
blocks in rack r4".

**Cause:** a disk named its owner only by an ID, which is not stable across restores. The rack check took the larger incarnation
as the later one, but each restore adds a random step to the backup's own recovery number.

**Fix:** each disk has a file `node` with its owner's ID and name. A disk with another ID is accepted if it has the registering
node's name and no node has a record of its disk ID. While deletes are frozen, the rack on a disk also takes precedence if the
disk and the record come from different recoveries, unless the disk predates all recoveries or the record is from the current one.

**Rejected:** recovery numbers from the clock would be ordered, but would make the uniqueness of incarnations depend on it.

**Cost:** one file per disk and the field `FoundDisk.node_name`, which earlier releases ignore. A disk that only they have
registered has no name, and is refused as before. Such a mismatch of IDs reads all node records once. Time: unmeasured.

**Tests:** `tests/regression/restore/identity/test_later_backup_refuses_node.py`; `src/metadata/disks_test.cc`, `src/metadata/recovery_test.cc`,
`src/node/disk_identity_test.cc`.
