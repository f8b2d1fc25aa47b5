# Reads waited for an entry that could not be acknowledged

**Found by:** an independent tester (a model), core.

**How it showed:** While only one follower reached the writer, GETs stalled for 5 to 7 s, and PUTs for up to 8 s.

**Cause:** A read waited for the highest index of the first three members to answer, which only two members had. Each fetch of
that follower also postponed the writer's resignation.

**Fix:** After 50 ms a read asks all voters and uses the three with the lowest indexes: any three cover every acknowledged
entry. A fetch counts as progress only if the follower lacks the first unacknowledged entry. A writer that has resigned
ranks last in the election; it used to win again and double the pause.

**Cost:** A read that has waited 50 ms takes another round, and up to 100 ms more if a voter is silent; unmeasured. Writes still
pause for the writer's timeout of 3 s and an election.

**Tests:** `tests/regression/metadata/partitions/test_reads_stall_on_uncommitted_entry.py`.
