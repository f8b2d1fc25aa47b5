# A drain can use most of a reserve

**Found by:** an independent tester (a model), repair.

**How it showed:** On a file system of 100 MiB that other files had filled, a drain left 1.35 MiB instead of 5.

**Cause:** Repair estimates the full reserve from the node's own bytes, which matters below 40 GiB.

The same estimate withheld half of a full disk's reserve from its node's other disks. That was suspected from the code, and
then reproduced.

**Fix:** Each disk computes what repair must leave of its remaining reserve, and the node reports the sum as `withheld_bytes`.
The estimate remains for nodes and metadata writers of earlier releases.

**Cost:** One more field in each heartbeat.

**Tests:** `tests/regression/repair/drain/test_drain_uses_whole_reserve.py`; `src/store/disk_space_test.cc`.

**Measured by an independent tester (a model):** On file systems of 100 MiB that other files fill to 95%, repair now stops, as in
0.2.0. It works at 93%.
