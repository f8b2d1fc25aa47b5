# A disk drain on 14 nodes could not move pieces

- Found by: an independent tester (a model), disks.
- Cause: A node cannot copy to itself.
- Fix: The piece is decoded onto another disk of its node, which reads ten pieces.
- Cost: unmeasured.
- Test: `tests/regression/repair/drain/test_disk_drain_needs_fifteenth_node.py`.
