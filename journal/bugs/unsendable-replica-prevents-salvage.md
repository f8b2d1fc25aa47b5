# A replica that could not be sent prevented a salvage

- Found by: a developer (a model), by reading, while fixing [the same bug for stripes](failing-decode-prevents-salvage.md).
- How it showed: Two replicas had one corrupt chunk each, at different offsets, and the third holder was cut off from the other nodes
  but not from the archiver. The block was not repaired in 90 s, with three nodes or five.
- Cause: A block with a readable replica was always copied from it.
- Fix: As for a decode: if the source is a suspect in the last three failures, repair verifies the damaged replicas and uses a
  salvage that omits that source. If there is none, or it fails, repair copies again.
  The block is now repaired in about 10 s.
- Cost: Scans of the damaged replicas after three failures. Unmeasured.
- Tests: `tests/regression/repair/salvage/test_unsendable_replica_prevents_salvage.py`, `src/repair/step_chooser_test.cc`.
