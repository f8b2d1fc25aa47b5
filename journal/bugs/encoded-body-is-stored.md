# A PUT stored its body still encoded

**Found by:** An independent tester (a model), access.

**Symptom:** `Transfer-Encoding: gzip, chunked`, or `Content-Encoding: aws-chunked` with `UNSIGNED-PAYLOAD`,
got 200 and stored the encoded bytes.

**Cause:** Only the last transfer coding was checked, and only `x-amz-content-sha256` selected the aws-chunked
decoder.

**Fix:** The transfer coding must be exactly `chunked`. A body that is labelled aws-chunked needs a
`STREAMING-*` hash. Anything else gets 400.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/protocol/test_encoded_body_is_stored.py`, `src/gateway/s3/payload_test.cc`,
`src/gateway/http/request_parser_test.cc`.
