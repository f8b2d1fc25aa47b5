# An early archiver made objects unreadable through a gateway of 0.1.0

**Found by:** an independent tester (a model), operator's tools.

**How it showed:** The archivers restarted before the last gateway, which then answered 503 to 27 of 40 GETs.

**Cause:** Compaction replaced blocks by forward records, which 0.1.0 does not follow.

**Fix:** Compaction waits for format version 2, which the writer sets once no process runs 0.1.0. One that has been
silent for 10 minutes no longer counts, so that a dead machine cannot block compaction for good.

**Cost:** Deleted bytes stay in their stripes until the upgrade ends.

**Tests:** `tests/regression/operations/upgrade/test_upgrade_early_archiver_breaks_old_gateway.py`.
