# A copy on a read-only disk blocked compaction

- Found by: an independent tester (a model), repair.
- Symptom: The stripe kept its spares, and its retirement was refused without end.
- Cause: Repair counted every readable copy as one of three, while the metadata service counts only those on serving
  disks.
- Fix: Compaction and the drops of surplus and obsolete copies share one predicate, which requires a serving disk.
- Cost: unmeasured.
- Test: `tests/regression/space/compaction/test_read_only_copy_blocks_compaction.py`, `src/repair/step_chooser_test.cc`.
