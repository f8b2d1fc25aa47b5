# 2,250 access keys stopped S3

**Found by:** an independent tester (a model), reports.

**How it showed:** With 2,250 keys of 120 buckets each, every request got 503, and `key revoke` failed.

**Cause:** Each event loop of a gateway fetched the whole table in one RPC, every second.

**Fix:** A gateway looks up only the keys that its requests use, and refreshes those every second. `key list` pages.
Nothing reads the whole table any more, so the limit of 10,000 keys, towards which revoked keys counted forever, is
gone. Paging alone was rejected: it would move up to 80 MB a second for each event loop.

**Cost:** The first request of a key that an event loop has not seen for a minute waits for one metadata query. Not
measured.

**Tests:** `RequestBoundsTest`, `tests/regression/s3/size_limits/test_key_table_overflow.py`.
