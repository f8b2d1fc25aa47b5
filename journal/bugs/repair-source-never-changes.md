# A holder that could not send blocked repair

- Found by: an independent tester (a model), recovery.
- Cause: The source was chosen deterministically and only destinations were blamed.
- Fix: After a failure, the least suspect sources are chosen, with random ties.
- Cost: unmeasured.
- Test: `tests/regression/repair/rebuild/test_repair_source_never_changes.py`.
