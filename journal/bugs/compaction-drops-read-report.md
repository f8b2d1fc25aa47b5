# `--unread-for` missed reads just before a compaction

**Found by:** an independent tester (a model), cap and jobs.

**How it showed:** A job archived 30 of 40 blocks that had just been read.

**Cause:** A gateway reported the ID of the block that it had read, which compaction had replaced meanwhile.

**Fix:** It reports the original ID, and the metadata follows the forwarding.

**Cost:** Two more lookups for each report of a compacted block; not measured.

**Tests:** `tests/regression/archival/selection/test_compaction_drops_read_report.py`.
