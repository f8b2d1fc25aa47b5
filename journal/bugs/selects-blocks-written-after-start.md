# A recovered job archived blocks written after its start

- **Found by:** an independent tester (a model).
- **Symptom:** After a crash in the job's first second, it selected 80 blocks instead of 30.
- **Cause:** The first stored record had `last_write_sequence` 0, which stood for the newest block.
- **Fix:** The sequence is fetched before the record is first stored. A record that still has 0, from an empty
  cluster or an older release, is bounded by its start time.
- **Cost:** One metadata read for each job.
- **Tests:** `test_selects_blocks_written_after_start.py`
