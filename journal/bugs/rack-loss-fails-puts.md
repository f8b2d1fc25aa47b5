# PUTs got 503 when a large rack died

**Found by:** An independent tester (a model), clients.

**Symptom:** With three racks of 12 nodes and one rack killed, 4 of 60 PUTs got 503 within 0.1 s.

**Cause:** Each failed append excluded one node, and placement preferred a third rack while it had any eligible node, so a
write used its ten attempts before the heartbeats timed out.

**Fix:** A write remembers the nodes that failed it (`placement/failure_avoidance.h`). It leaves their rack at once if the
placement policy still holds, and otherwise once two nodes of that rack have failed.

**Cost:** Such a block is in two racks until repair moves a replica. Time without faults is unmeasured.

**Test:** `tests/regression/s3/writes/test_rack_failure_fails_puts.py` and `src/placement/failure_avoidance_test.cc`.
