# A full cluster did not take back intact copies

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** Six pieces were reported as missing and returned intact. Without room, repair took back two, so the stripe
survived no further loss. A block with one readable replica took back none.

**Cause:** Damaged copies were verified only if too few sources remained, not if no destination did.

**Fix:** Whenever a block lacks a copy and no other step is possible, repair verifies its damaged copies. That also covers a
compaction without room. `drain` leaves this step out of its check, so that it still names a lack of room.

**Cost:** On a full cluster, each retry of a repair reads the copies that are really corrupt again; unmeasured.

**Tests:** The `...OnAFullCluster` tests in `src/repair/step_chooser_test.cc`.
