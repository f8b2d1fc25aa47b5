# A leader of 0.1.0 cannot repair onto a replaced disk (open)

**Found by:** an independent tester (a model), upgrades.

**How it showed:** After `disk replace` on an upgraded node, 20 of 20 stripes stayed damaged until the archivers were
upgraded: "disk_index=0 of node r5n0 is out of service". The objects stayed readable.

**Cause:** The node writes the copy to its new disk, but 0.1.0 relays the report without the disk index. The commit then
names disk 0, the retired one, and is refused.

**Why it is open:** Two fixes were considered, and neither was built. The writer could take such a report to mean the
node's only disk in use. But a disk can be replaced without a restart, so a late report from the retired disk would record
a copy that does not exist. The new disk could take index 0. But damaged copies still name that index. A sound fix has the
writer ask the node for the disk, and the node search its disks for every request of 0.1.0; there was no time for it.

**Test:** `tests/regression/operations/upgrade/test_upgrade_old_leader_cannot_repair_replaced_disk.py`, an expected failure.
