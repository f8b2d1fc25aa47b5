# The uplink of the leader's rack exceeded its cap

- **Found by:** an independent tester (a model).
- **Symptom:** With the archivers on a node's host, that rack's uplink carried 1.19 times its cap.
- **Cause:** `ControlPacer` charged a message only to its destination's links. The lab runs archivers outside
  the racks.
- **Fix:** The ledger knows the archiver's rack and node, from a shared `host` or a declared `rack`. Messages
  of archival and repair are charged along their whole path, and those links reserve room for the whole
  cluster's.
- **Cost:** Flows on those links lose the larger reserve, at most half of the cap. The effect on a job's
  duration is unmeasured.
- **Tests:** `test_archiver_link_over_cap.py`, `ControlPacerArchiverTest`
