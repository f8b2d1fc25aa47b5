# A copy committed a replaced or deleted source

**Found by:** An independent tester (a model), access.

**Symptom:** Old bytes replaced a later copy in 54 of 60 rounds, and deleted bytes appeared in a recreated
bucket in 60 of 60.

**Cause:** The commit had no condition on the source.

**Fix:** That of [self-copy-undoes-put](self-copy-undoes-put.md). Buckets need no identity: a copy takes
effect at its commit, where its source is current and its destination bucket exists.

**Cost:** As there.

**Tests:** `tests/regression/s3/consistency/test_copy_commits_stale_source.py`, `src/metadata/commit_conditions_test.cc`,
`tests/integration/test_s3_write_checks.py`.
