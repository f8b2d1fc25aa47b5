# `If-Range` with a date resumed a download from another version

**Found by:** an independent tester (a model), clients.

**How it showed:** After two PUTs within one second, the rest of the download had the new version's bytes.

**Cause:** `Last-Modified` counted as a strong validator.

**Fix:** Only the ETag matches.

**Cost:** A client that resumes by date gets the whole object.

**Tests:** `tests/regression/s3/consistency/test_if_range_date_mixes_versions.py`.
