# A new writer raised the format beside a paused gateway of 0.1.0

**Found by:** an independent tester (a model), upgrades.

**How it showed:** The last gateway of 0.1.0 was paused for 65 s while the writer restarted. After compaction it answered
503 to 93 of 100 GETs.

**Cause:** Only the writer's memory holds the versions. Its successor had not seen the gateway, and waited 1 minute for
such a process, not the documented 10.

**Fix:** One timeout of 10 minutes for both. A gateway of 0.1.0 that is silent for longer, or that the new writer's
configuration lacks, still does not count, and its `/health` cannot be made to fail.

**Cost:** If a configured process is down, packing and compaction start 10 minutes after the last change of the writer,
not 1.

**Test:** `ProcessVersionTableTest.WaitsForEveryExpectedProcess`.
