# A full gateway closed new connections although one was idle

**Found by:** an independent tester (a model), S3.

**How it showed:** With eight threads, 14 of 16 new connections were closed.

**Cause:** Each thread had its own table and its own share of the limit.

**Fix:** All threads share one table.

**Cost:** Each request takes a shared mutex three times. Not measured.

**Tests:** `tests/regression/s3/overload/test_idle_connection_not_evicted.py`.
