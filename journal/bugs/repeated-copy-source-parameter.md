# A copy ignored a second versionId

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** `?versionId=null&versionId=abc` in `x-amz-copy-source` got 200.

**Cause:** The check for repeats had moved from the parser to the router, which does not see a copy's source.

**Fix:** The source is checked too.

**Cost:** Not measured.

**Tests:** `tests/regression/s3/protocol/test_repeated_copy_source_parameter.py`.
