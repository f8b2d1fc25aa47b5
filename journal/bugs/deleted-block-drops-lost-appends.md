# The removal of a block dropped appends that a restore had lost

**Found by:** a developer (a model), while fixing [a related bug](refused-append-skips-quarantine.md).

**Symptom:** a packed block grew after the backup. After the restore and the unfreeze, its deletion, archival or compaction deleted
its files at once, with the later objects. So did the compaction of an adopted shortened block that held them.

**Cause:** the quarantine covered unknown files, but not the unknown end of a known file.

**Fix:** a block that its gateway has not ended on the same branch has an *unconfirmed tail* for one quarantine. The one function
that tombstones a block's copies then adds a `DeleteCondition`: the node keeps a file that is longer than the record, and the
metadata quarantines it. The condition also survives a delete for an absent disk or node. Quarantining all files of such blocks
was rejected, because every voter restart would delay ordinary deletes by three days.

**Cost:** new protobuf fields, which earlier releases ignore, so the fix needs upgraded metas, archivers and nodes. A file with a
failed append, and the deleted objects in it, can stay three days longer after a voter's restart. One more read and write of a
record per sealed block; unmeasured.

**Test:** the cases `deleted-block`, `compacted-block`, `archived-block` and `adopted-block` of
`tests/regression/restore/quarantine/test_running_gateway_skips_quarantine.py`; `src/metadata/delete_condition_test.cc`.
