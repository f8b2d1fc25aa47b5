# `--stripes-from` skipped a stripe with a compacted object

- **Found by:** an independent tester (a model).
- **Symptom:** The job ended with nine blocks skipped as `incomplete-stripe`.
- **Cause:** An extent names the original block, which the job looked up without following its forwarding
  record.
- **Fix:** The job follows forwarding, and the command resolves a block ID to the original's, so it detects
  one block under two names.
- **Cost:** None known.
- **Tests:** `test_stripes_from_compacted_object.py`
