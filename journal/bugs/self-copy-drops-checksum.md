# Replacing metadata undid the checksum of a concurrent PUT

**Found by:** An independent tester (a model), access.

**Symptom:** About 200 of 400 objects lost the SHA-256 that an acknowledged PUT of the same bytes had added.

**Cause:** The copy wrote back the checksums of its lookup, and compared only the ETag, which that PUT kept.

**Fix:** That of [self-copy-undoes-put](self-copy-undoes-put.md). The version covers the attributes.

**Cost:** As there.

**Tests:** `tests/regression/s3/consistency/test_self_copy_drops_checksum.py`, `src/metadata/commit_conditions_test.cc`.
