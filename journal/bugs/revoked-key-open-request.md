# A revoked key still deleted and replaced objects

**Found by:** An independent tester (a model), S3.

**Symptom:** Requests whose headers preceded `key revoke` and whose bodies followed it by 10 s got 200.

**Cause:** The key was checked only at the header.

**Fix:** Each of the eight kinds of write transaction names its signer, and the metadata refuses a revoked
one. A second check in the gateway was rejected: queues, retries and pauses can put any time between that
check and the commit.

**Cost:** One more point read in each write transaction (unmeasured). The RPCs have a new field.

**Tests:** `tests/regression/s3/protocol/test_revoked_key_open_request.py`, `src/metadata/commit_conditions_test.cc`.
