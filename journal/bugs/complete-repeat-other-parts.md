# A repeated completion confirmed parts that the object lacks

**Found by:** An independent tester (a model), S3.

**Symptom:** A second CompleteMultipartUpload with one more part got 200.

**Cause:** A repeat compared only the upload ID.

**Fix:** It compares the part numbers, checksums and combined ETag with the object's record, and checks the
request's size and checksum headers as the first completion does.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/consistency/test_complete_repeat_other_parts.py`,
`tests/integration/test_s3_write_checks.py`.
