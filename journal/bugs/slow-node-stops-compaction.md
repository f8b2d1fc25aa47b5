# Deleted bytes stayed on a slow node

- Found by: an independent tester (a model), core.
- Cause: Archival marks such a node as full in a shared topology.
- Fix: Compaction and repair plan with `SpaceBudget`.
- Cost: unmeasured.
- Test: `tests/regression/space/compaction/test_slow_node_stops_compaction.py`.
