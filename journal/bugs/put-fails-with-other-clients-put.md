# One client's large commit failed other PUTs

- **Found by:** an independent tester (a model), access.
- **Symptom:** Small PUTs got 503, "transaction too large", beside a PUT of 3,000 blocks.
- **Cause:** A group commit had no bound on the bytes that its writes produce.
- **Fix:** The largest write [fits in a transaction](put-exceeds-transaction-limit.md), and a group starts no further
  write after 512 KiB. The gateway repeats those in a later group.
- **Cost:** A deferred write is appended twice. Unmeasured.
- **Tests:** `tests/regression/s3/size_limits/test_put_fails_with_other_clients_put.py`, `src/metadata/request_bounds_test.cc`.
