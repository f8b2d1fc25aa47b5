# A second restore brought a revoked key back for good

**Found by:** an independent tester (a model), operator tools.

**How it showed:** A backup from before the upgrade was restored, half of the nodes ran, and it was restored again. A
key that had been revoked since then deleted an object.

**Cause:** Such a backup cannot verify a revocation, and counts it as a vote. The node then replaced its records by
those of the metadata, so the vote was its only copy, and the second restore discarded it.

**Fix:** A node drops no record while the metadata is recovering, and offers the refused ones again every 5 s. The
metadata does not wait for a node whose latest record it has as a vote.

**Cost:** Not measured.

**Tests:** `test_revocation_survives_a_second_restore`; PolicyTest.ANodeThatKeepsARecordForWhichItVotedIsNotPending.
