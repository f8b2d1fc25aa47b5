# A decode that always failed prevented a salvage

- Found by: an independent tester (a model), reviewing the salvage.
- How it showed: With four damaged pieces and a fifth holder cut off from the other nodes, the same decode failed indefinitely.
- Cause: Salvage was tried only if no decode could be planned.
- Fix: If a source of the decode is a suspect in the last three failures, repair uses a salvage that omits it.
  [Replicated blocks](unsendable-replica-prevents-salvage.md) followed later.
- Cost: Scans of the damaged copies after three failures. Unmeasured.
- Test: `tests/regression/repair/salvage/test_failing_decode_prevents_salvage.py`.
