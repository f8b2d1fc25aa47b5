# A delete with If-Match succeeded on an absent key

**Found by:** An independent tester (a model), as a lead.

**Symptom:** It got 204, so two clients could both win a conditional delete of one object.

**Cause:** The transaction skipped absent keys before it checked the precondition.

**Fix:** It checks first, and answers `NoSuchKey` as for a PUT.

**Cost:** The retry of a conditional delete that took effect gets 404.

**Tests:** `src/metadata/commit_conditions_test.cc`, `tests/integration/test_s3_write_checks.py`.
