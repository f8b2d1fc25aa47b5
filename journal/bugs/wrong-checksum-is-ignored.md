# A PUT with a wrong checksum was stored

**Found by:** An independent tester (a model), access.

**Symptom:** A wrong checksum in an undeclared aws-chunked trailer, an HTTP trailer or a `content-md5`
parameter got 200.

**Cause:** Only headers and the trailer that `x-amz-trailer` named were read. Also ignored were an empty
checksum, a header beside a trailer or query parameter of the same name, a hash in the `X-Amz-Content-Sha256`
parameter, and a listed part's checksum of an unknown algorithm.

**Fix:** Both kinds of trailer reach `PayloadSpec::Verify`, which checks every declared value and refuses any
other field that could affect the write. Digests in the query count as headers, and conflicting values are
refused.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/protocol/test_wrong_checksum_is_ignored.py`, `src/gateway/s3/payload_test.cc`,
`tests/integration/test_s3_write_checks.py`.
