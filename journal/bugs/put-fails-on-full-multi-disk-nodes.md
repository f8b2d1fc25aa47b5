# PUTs failed beside full nodes with several disks

- **Found by:** an independent tester (a model), disks.
- **Symptom:** 12 of 30 PUTs got "disk is full" although three nodes were empty.
- **Cause:** Placement compared a block with the sum of a node's free space.
- **Fix:** `Topology::CanStore` also requires room on one disk. Repair and archival add the node's whole reserve to that
  figure, so theirs remains an upper bound.
- **Cost:** Unmeasured.
- **Tests:** `tests/regression/s3/writes/test_put_fails_on_full_multi_disk_nodes.py`.
