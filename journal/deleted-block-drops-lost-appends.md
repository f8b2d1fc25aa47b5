# The deletion of a block drops appends that a restore has lost (open)

**Found by:** a developer (a model), while fixing [a related bug](refused-append-skips-quarantine.md).

**Symptom:** a packed block grew after the backup. After the restore and the unfreeze, the deletion of the objects that the backup
has in it deletes its files at once, with the later objects. By reading, so do its archival and a compaction for real holes.

**Cause:** the quarantine covers unknown files, but not the unknown end of a known file.

**Fix:** none was attempted, for lack of time. The block's record must say that its replicas are to be quarantined instead of
tombstoned, and only on evidence of a lost append, or every voter restart would delay ordinary deletes by three days.

**Test:** the case `deleted-block` of `tests/regression/test_running_gateway_skips_quarantine.py`, an expected failure.
