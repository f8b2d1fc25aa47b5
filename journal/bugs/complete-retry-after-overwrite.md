# The retry of a completion got 404 after an overwrite

**Found by:** A developer (a model), after the fix of [complete-retry-no-such-upload.md](complete-retry-no-such-upload.md).

**Symptom:** A completion succeeded, another client replaced the object, and the retry got `NoSuchUpload`.

**Cause:** The object was the only record of the completion.

**Fix:** The completing transaction also stores the result and the part list. Garbage collection deletes them after 7 days,
the longest validity of a signed request. Keeping them forever would grow the metadata with every upload ever made.

**Cost:** Two new tables, which earlier releases ignore: two keys for each completion of the last 7 days, with the parts'
sizes and checksums. Time is unmeasured. A completion that an earlier release committed has no such record.

**Tests:** `tests/regression/s3/consistency/test_complete_retry_after_overwrite.py`; `src/metadata/closed_uploads_test.cc`.
