# A copy onto itself undid an acknowledged PUT or DELETE

**Found by:** An independent tester (a model), histories.

**Symptom:** With no fault, 393 of 400 PUTs and DELETEs that raced with a change of storage class were undone.

**Cause:** A copy looked its source up once, and committed later with no condition on it.

**Fix:** The lookup returns a version, the SHA-256 of the stored object record, and the commit's transaction
requires that version. That covers CopyObject, UploadPartCopy and the replacement of attributes. On a change
the gateway starts again and evaluates the conditions anew, for eight attempts. A digest needs no new stored
field, so old objects have versions too. The ETag and modification time were rejected as a version: two writes
can share both.

**Cost:** A source that is always replaced faster than it can be copied gives 503. A copy reads and hashes the
source's record twice more (unmeasured). The RPCs have new fields; a gateway has the bug until it is upgraded.

**Tests:** `tests/regression/s3/consistency/test_self_copy_undoes_put.py`, `src/metadata/commit_conditions_test.cc`,
`tests/integration/test_s3_write_checks.py`.
