# A PUT expired while its packed remainder arrived

- **Found by:** an independent tester (a model), data path.
- **Symptom:** A steady PUT got 503 after its last byte if its packed remainder took over ten minutes.
- **Cause:** The gateway renewed the open write only between buffers.
- **Fix:** `OpenWrite` renews it every minute while the request lives. The limit of ten failed appends now applies to
  each batch instead of each block, because a node closes a copy that is idle for ten minutes.
- **Cost:** Two timers for each PUT with a dedicated block. Unmeasured.
- **Tests:** `tests/regression/s3/writes/test_slow_remainder_expires_write.py`.
