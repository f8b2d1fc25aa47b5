# A fourth replica was never dropped

- Found by: a model, which saw it once after an aborted drop. A developer (a model) then reproduced it without an abort.
- How it showed: A misplaced block kept a lost node's replica, and its other replicas were spread while one holder was in
  maintenance. After the node had returned and the maintenance had ended, the block kept four replicas in four racks.
- Cause: Only the repair that had made a replica surplus dropped it. No index listed such a block, so nothing retried a drop that
  was impossible, aborted or interrupted.
- Fix: The index of colocated blocks also lists those with more than three live replicas, and repair scans it. `fsck` adds those of
  earlier versions. The conditions of a drop are unchanged, but repair no longer asks for one while deletes are frozen.
- Cost: One more metadata query a second. The index has a new key prefix, which earlier versions ignore; repair removes entries
  that they leave stale.
- Tests: `tests/regression/repair/rebuild/test_fourth_replica_remains.py`, `src/repair/step_chooser_test.cc`.
