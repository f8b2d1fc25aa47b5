# A presigned upload with `Content-MD5=` in its query got 501

**Found by:** an independent tester (a model), clients.

**How it showed:** Version 2 of the JavaScript SDK repeats `Content-MD5`, `Content-Type` and `Cache-Control` in the query of a
presigned URL. Each got `501 NotImplemented`.

**Cause:** Only the lower-case `content-md5` was recognized, although docs/s3.md promises that check in a query parameter.

**Fix:** The name matches in any case, and the digest is verified. `Content-Type=` and `Cache-Control=` still get the documented
501, which names the parameter; supporting them would be a new feature. The tester also saw 403 for that SDK's
Version 4 URLs with `ACL`, `Metadata` or `Body`. That was not examined.

**Cost:** None.

**Tests:** `tests/regression/s3/protocol/test_header_values_in_query.py`.
