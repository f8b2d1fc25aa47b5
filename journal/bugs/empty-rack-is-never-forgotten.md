# A rack without nodes stopped all PUTs

**Found by:** an independent tester (a model), disks.

**Symptom:** After the only rack was renamed, every PUT failed with "at most 2 in one rack".

**Cause:** `GetReplicasPerRack` counted the record of the old rack.

**Fix:** It counts the racks that have a node or that the configuration declares.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/writes/test_empty_rack_is_never_forgotten.py`; `src/placement/placement_test.cc`.
