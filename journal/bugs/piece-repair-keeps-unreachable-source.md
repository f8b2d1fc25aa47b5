# Holders that could not send blocked the repair of a piece

- Found by: an independent tester (a model), repair.
- Symptom: The drain of a node that reached no other node never ended, and a decode kept reading such nodes.
- Cause: A readable piece was always copied. A failed decode made all senders suspect, and that was discarded after
  three failures.
- Fix: A piece whose holder is suspect is decoded. A broken flow implicates its two ends, a group keeps its last 16
  failures between turns, and the sources are those that avoid most of them.
- Cost: After a failed copy, a piece is rebuilt from ten reads instead of one. Each stripe finds unreachable holders
  for itself: five failed decodes and about 25 s for three of them in one run.
- Test: `tests/regression/repair/rebuild/test_piece_repair_keeps_unreachable_source.py`, `src/repair/source_selection_test.cc`.
