# A voter in a crash loop paused writes

**Found by:** an independent tester (a model), core.

**How it showed:** One corrupt byte in a table made a voter exit about 27 times a minute under `Restart=always`. The cluster
served 215 PUTs in a minute instead of 1,336. Killing the voter after each start did the same.

**Cause:** A failed read left no `DAMAGED` file. The rejoin backoff was in the memory of the voter that restarted. Among equal
logs the first voter became the writer, even if it had just restarted.

**Fix:** A corrupt read writes `DAMAGED`. The other members count each voter's restarts (`RejoinThrottle`), and the writer
requires an uptime that doubles until it exceeds the lifetime of the voter's processes. A proposal without a working writer is
never delayed. Among equal logs, a verified voter is the source.

**Cost:** After repeated restarts a healthy voter rejoins up to 32 s later. One that crashes less often than that still pauses
writes once for each start.

**Tests:** `tests/regression/metadata/restarts/test_restarting_voter_stops_writes.py`, `rejoin_throttle_test.cc`, `database_damage_test.cc`,
`recovery_quorum_test.cc`.
