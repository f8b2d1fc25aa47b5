# One hung disk stopped all compaction for minutes

**Found by:** an independent tester (a model), core.

**How it showed:** A disk hung while it wrote a shortened copy. After 75 s, 90 of 96 objects deleted later were still on
healthy disks.

**Cause:** The node did not answer `ShortenCopy` once the disk was stalled, and a compaction pass waits for every
attempt. `VerifyCopies` had the same gap.

**Fix:** Both answer as soon as the disk is out of service, as the other requests do.

**Cost:** Not measured.

**Tests:** tests/regression/space/compaction/test_hung_disk_stops_compaction.py; `VerifyCopies` has no test of its own.
