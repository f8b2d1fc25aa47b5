# The survivors of a stripe kept one copy

- Found by: an independent tester (a model), data path.
- Cause: `IsUndecodable` counted only damaged copies.
- Fix: It counts pieces that are neither readable nor waited for.
- Cost: unmeasured.
- Test: `tests/regression/repair/salvage/test_five_dead_nodes_survivors_single_copy.py`.
