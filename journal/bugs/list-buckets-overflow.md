# With 230,000 buckets, ListBuckets failed and no upload expired

**Found by:** an independent tester (a model), reports.

**How it showed:** `GET /?max-buckets=10` got 500.

**Cause:** `ListBuckets` returned the whole table in one RPC.

**Fix:** It is paged, for the gateway, upload expiry, `fsck` and `block dump`. The gateway sends a long list in chunks.
Truncating it instead would hide buckets from clients that predate `ContinuationToken`.

**Cost:** Not measured.

**Tests:** `tests/regression/s3/size_limits/test_list_buckets_overflow.py`, `tests/regression/s3/protocol/test_long_xml_responses.py`.
