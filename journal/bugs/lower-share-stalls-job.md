# A much lower share stalled the job

- **Found by:** an independent tester (a model).
- **Symptom:** After `set-share 0.1%` no stripe committed, and the status named no link.
- **Cause:** Frames are sized for the cap at planning time. Their allowances exceeded the new budget, so the
  speed stayed zero.
- **Fix:** The engine plans waiting candidates with oversized frames again, and reports starved attempts,
  which the archiver aborts without counting them toward the retry limit.
- **Cost:** The aborted attempts' bytes are sent again. Unmeasured.
- **Tests:** `test_lower_share_stalls_job.py`, `BatchEngineTest`
