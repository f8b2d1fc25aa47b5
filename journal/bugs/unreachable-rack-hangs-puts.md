# PUTs took over 20 s while the gateway could not reach a rack

**Found by:** An independent tester (a model), clients.

**Symptom:** With the data ports of one of three racks dropping packets, and its heartbeats intact, 4 of 16 PUTs got 503 after
21 to 25 s.

**Cause:** As in [rack-loss-fails-puts](rack-loss-fails-puts.md). The tolerated lag doubles with each failure, so the 3 s
exclusions also expired before the rack was exhausted.

**Fix:** The same. A write's own exclusions do not expire.

**Cost:** Each block still tries the rack once or twice: the slowest of 106 PUTs took 1.9 s.

**Test:** `tests/regression/s3/writes/test_rack_failure_fails_puts.py`.
