# A running gateway deleted a block whose commit a restore had lost

**Found by:** an independent tester (a model), deletes.

**Symptom:** the backup had the write of a packed block as open. After the restore and one PUT, the unfreeze deleted the block's
files at once, and a restore of a newer backup could not read its objects.

**Cause:** an append to, or the sealing of, a block that the metadata lacks aborted its write as if the gateway had asked for that.

**Fix:** it is now an [orphaned abort](k10-rollback-skips-quarantine.md). A refused first append still needs no quarantine,
because nothing in its block was acknowledged.

**Cost:** if a block's first append fails on a node and a voter has just restarted, its files stay for the quarantine; unmeasured.

**Test:** the case `open-write` of `tests/regression/restore/quarantine/test_running_gateway_skips_quarantine.py`;
`src/metadata/uncommitted_tail_test.cc`.
