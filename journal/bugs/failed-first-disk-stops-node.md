# A node did not start without its first disk

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** A node with `data_directory` and an added disk exited once the first disk was read-only.

**Cause:** The process lock was on that disk, and the deployed unit required its mount.

**Fix:** Such a node also locks `node.locks/NAME` beside its configuration, and either lock suffices; a disk that hangs is
given up after 10 s. The first lock stays, so that commands of either release find processes of the other. `test_cluster_control.py` now makes both locks unreadable.

**Cost:** A hung first disk delays the start by 10 s.
The unit of a node with one configured disk still requires its mount. Merely wanting it was tried and undone: a new node
whose mount failed would take the empty mount point for its disk.

**Tests:** `tests/regression/node/disks/test_failed_first_disk_stops_node.py`.
