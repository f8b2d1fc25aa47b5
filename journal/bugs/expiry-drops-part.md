# Expiry dropped an acknowledged part

**Found by:** A developer (a model), as a known limit; an independent tester (a model) reproduced it.

**Symptom:** 87 of 593 parts that got 200 while the expiry scan passed were gone 0.3 s later.

**Cause:** The gateway listed the parts, and then aborted with no condition.

**Fix:** The abort carries the cutoff time, and its transaction refuses if any part is that recent.

**Cost:** The writer reads an expired upload's parts once more (unmeasured). Expiry is safe once every gateway
is upgraded.

**Tests:** `tests/regression/s3/consistency/test_expiry_drops_part.py`, `src/metadata/commit_conditions_test.cc`.
