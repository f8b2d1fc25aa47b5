# The archiver aborted when a restore removed nodes

**Found by:** an independent tester (a model), restore.

**Symptom:** the leader failed a check in `BatchEngine::UpdateTopology`.

**Cause:** the backup's lease named the running leader, which continued its job on a smaller topology.

**Fix:** the new epoch fences the leader. An archiver's view never crosses a recovery: the process restarts as
a standby, which also drops its queue of deletes.

**Cost:** archival and repair pause for one failover of the leader after a recovery; unmeasured.

**Test:** `tests/regression/restore/service/test_archiver_aborts_after_restore.py`.
