# A drained rack stopped all PUTs

**Found by:** A developer (a model), while writing regression tests.

**Symptom:** After one of two racks was drained, every PUT failed with "at most 2 in one rack". With stored blocks, the
drain itself had no destination.

**Cause:** `GetReplicasPerRack` counted every rack that had a node record or a declaration.

**Fix:** A rack whose registered nodes are all draining or drained does not count. Maintenance is not a drain. The placer
computes the limit at each call, so it follows `drain --cancel`.

**Cost:** Draining the second rack now leaves all replicas in one. Time is unmeasured.

**Tests:** `tests/regression/s3/writes/test_drained_rack_stops_puts.py`; `src/placement/placement_test.cc`.
