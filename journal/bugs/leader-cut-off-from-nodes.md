# A leader without a route to the nodes repaired nothing

- Found by: an independent tester (a model), recovery.
- Cause: It renewed its lease regardless.
- Fix: `IsolationDetector` restarts it after 15 s. If all archivers are cut off, they restart in turn.
- Cost: unmeasured.
- Test: `tests/regression/repair/rebuild/test_leader_cut_off_from_nodes.py`.
