# The skipped count restarted at a takeover

- **Found by:** an independent tester (a model).
- **Symptom:** It fell from 35 to 0 when the leader was killed.
- **Cause:** Each pass started with an empty list, and deleted blocks are not listed again.
- **Fix:** A job restores its stored list. Deleted blocks carry over into each pass; other counts are shown
  until the pass has examined their blocks again.
- **Cost:** None known.
- **Tests:** `test_skipped_count_restarts.py`
