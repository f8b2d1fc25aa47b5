# Writes ignored conditions and checksums

**Found by:** An independent tester (a model), S3.

**Symptom:** A copy with an RFC 850, asctime or `UTC` date, a copy with a wrong checksum, and a PUT with a
copy condition all overwrote their destination.

**Cause:** An unparsed date counted as no condition, and the router accepted every known header on every
write.

**Fix:** All three date forms are parsed, and a copy refuses any other. The router accepts checksums and copy
conditions only on the operations that evaluate them. A write that takes no body verifies its declared digests
against the empty one. `If-Match` on a write takes a list, as on a read.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/consistency/test_ignored_conditions.py`, `tests/integration/test_s3_write_checks.py`.
