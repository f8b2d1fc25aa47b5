# A node's restart sent deleted objects to the quarantine

**Found by:** an independent tester (a model), quarantine fixes.

**How it showed:** After alternating small PUTs and DELETEs, a graceful restart of one node left 6 to 11 files with
deleted objects for three days. A rolling restart under 16 such clients left 740.

**Cause:** A delete erased an open block, and the gateway then appended to its files. They were longer than the block,
so their [conditional delete](deleted-block-drops-lost-appends.md) kept them after any restart.

**Fix:** The refused append tells the metadata how much the gateway has seen committed. If the block had all of that,
its tombstones lose their condition. A file still gets the quarantine if the append itself fails on a node.

**Cost:** Three reads for each refused append; unmeasured.

**Tests:** `DeleteConditionTest.ARefusedAppendConfirmsAnErasedBlock` and `ARefusedAppendAfterALostOneConfirmsNothing`.
