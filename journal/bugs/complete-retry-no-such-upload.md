# The retry of a successful completion got 404

**Found by:** Two independent testers (models), S3 and histories.

**Symptom:** One of two overlapping identical completions got `NoSuchUpload` in 20 of 20 uploads, and a retry
during a failover in 9 of 20.

**Cause:** The gateway looked for the completed object only if ListParts found no upload, not if the commit
found none.

**Fix:** It looks in both cases.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/consistency/test_complete_retry_no_such_upload.py`,
`tests/integration/test_s3_write_checks.py`.
