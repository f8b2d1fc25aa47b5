# An unconditional copy got 412

**Found by:** An independent tester (a model), S3.

**Symptom:** 39 and 58 of 200 copies that raced with PUTs got 412, which no SDK retries.

**Cause:** The failure of the gateway's internal ETag condition went to the client.

**Fix:** That of [self-copy-undoes-put](self-copy-undoes-put.md). A changed source has an outcome of its own,
on which the gateway starts again.

**Cost:** As there. All 200 copies of the script got 200.

**Tests:** `tests/regression/s3/consistency/test_self_copy_precondition_failed.py`, `src/metadata/commit_conditions_test.cc`.
