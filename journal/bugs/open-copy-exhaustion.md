# One PUT to each of many buckets stopped all PUTs

- **Found by:** an independent tester (a model), reports.
- **Symptom:** After 16,384 buckets, or 1,000 with 1,024 descriptors, nodes refused new blocks for ten minutes.
- **Cause:** Each bucket keeps an open block, and a node at its limit refused instead of closing one.
- **Fix:** At 16,384 open copies or half of its descriptor limit, a node closes the longest idle eighth. Their gateways
  continue in new blocks.
- **Cost:** One more append, and a shorter block, for each closed copy. Unmeasured.
- **Tests:** `tests/regression/s3/writes/test_open_copy_exhaustion.py`.
