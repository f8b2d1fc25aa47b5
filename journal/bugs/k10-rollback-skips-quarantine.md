# Files of open writes skipped the quarantine

**Found by:** a failing test of the quarantine, which was then changed to avoid the case; reproduced by an independent tester (a
model), restore.

**Symptom:** after an undetected rollback, the files of an acknowledged PUT were deleted within ten minutes.

**Cause:** the old metadata had the write as open, and its expiry tombstoned the copies. The abort of an earlier leader's attempts
did the same, although their outputs may be the only files of a block.

**Fix:** an open operation records its branch. `AbortOrphanedOperation` quarantines its files if the branch has changed. An
attempt's outputs are released once the nodes have confirmed every copy of every block, so an ordinary restart leaves no parities
behind. Voters that return to snapshots of their memory keep their branch, and needed
[another fix](memory-snapshot-skips-quarantine.md).

**Cost:** a crashed gateway's files stay for three days if a voter restarted while its write was open. Each open reads one more
key and stores 16 more bytes; unmeasured.

**Test:** `tests/regression/restore/quarantine/test_rollback_skips_quarantine.py`; the case `open-writes` of
`tests/integration/test_metadata_rollback.py`; `src/metadata/quarantine_test.cc`.
