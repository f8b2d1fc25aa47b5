# A job that ran through a restore called live blocks deleted

**Found by:** an independent tester (a model), access.

**Symptom:** the job ended with `60 blocks: deleted`, although all objects existed.

**Cause:** the leader kept its outcomes in memory while the counters in the metadata went back.

**Fix:** a recovery [deposes the leader](archiver-aborts-after-restore.md), and its successor continues from
the backup's job record.

**Cost:** archival and repair pause for one failover of the leader after a recovery; unmeasured.

**Test:** `tests/regression/restore/service/test_job_through_restore_reports_deleted.py`.
