# DeleteObjects of 1,000 large objects got 500

**Found by:** an independent tester (a model), S3.

**How it showed:** Objects with 180,000 blocks in all gave `transaction too large` on every retry.

**Cause:** One transaction queued the extents of all keys.

**Fix:** The keys are split as in [long-transaction-deposes-writer](long-transaction-deposes-writer.md). Releases also
stop once their transaction has written 1 MiB, and queue the rest, since 256 long lists of holes could exceed the limit
and block the queue.

**Cost:** Not measured.

**Tests:** `RequestBoundsTest`, `tests/regression/s3/size_limits/test_delete_objects_transaction_limit.py`.
