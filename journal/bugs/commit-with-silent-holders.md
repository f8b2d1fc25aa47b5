# A commit gave up on silent holders after 3 s

**Found by:** A developer (a model), by reading.

**Symptom:** A PUT failed after its last byte, although the three paused holders of a block returned seconds later.

**Cause:** Waiting for the holders used up the commit's four attempts, one second apart.

**Fix:** After a refusal, the gateway waits up to 15 s, as a read does, until each block has a copy on a live node.

**Cost:** A PUT whose block is really lost fails after 15 s instead of 3 s.

**Test:** `tests/regression/s3/writes/test_open_write_faults.py`.
