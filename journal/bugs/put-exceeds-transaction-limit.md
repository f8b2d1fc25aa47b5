# A valid PUT exceeded one transaction

- **Found by:** an independent tester (a model), data path.
- **Symptom:** 3,000 blocks under a key of 1,000 bytes got 500.
- **Cause:** Each block record holds the key, and a transaction could write 4 MiB.
- **Fix:** The limit is now derived from the documented maxima: 12 MiB hold 4,096 blocks with the longest key and the
  release of the largest object, whose record has its own limit of 4 MiB. Earlier releases accept log entries of 16 MiB.
  The timeout of an etcd append grows with its entry. Truncating the key in block records was rejected, because
  `--prefix` must match it exactly.
- **Cost:** Such a commit delays other transactions for longer. Unmeasured.
- **Tests:** `tests/regression/s3/size_limits/test_put_exceeds_transaction_limit.py`, `tests/regression/s3/size_limits/test_largest_transactions.py`.
