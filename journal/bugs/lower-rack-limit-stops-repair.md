# Older stripes were not repaired after `max_pieces_per_rack` was lowered

- Found by: an independent tester (a model), operations.
- Cause: The commit applied the new limit to every rack.
- Fix: A step prefers the new limit, and commits under the stripe's present spread.
- Cost: unmeasured.
- Test: `src/repair/step_chooser_test.cc`.
