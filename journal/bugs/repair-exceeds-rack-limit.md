# Repair exceeded max_pieces_per_rack

- Found by: an independent tester (a model), repair.
- Symptom: A corrupt piece during a rack outage left three pieces in two racks under a limit of two.
- Cause: The limit that a stripe was placed under was inferred from its live and damaged copies, although another
  piece may take a damaged copy's slot.
- Fix: It is inferred from the live copies, and from the lowest limit under which the racks have 14 nodes.
- Cost: After the limit is lowered, a stripe whose only excess pieces are damaged waits for room within the new limit.
- Test: `tests/regression/repair/rebuild/test_repair_exceeds_rack_limit.py`, `src/repair/step_chooser_test.cc`.
