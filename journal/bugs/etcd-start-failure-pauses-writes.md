# A voter whose etcd exited at its start paused writes

**Found by:** an independent tester (a model), voters.

**How it showed:** Another program held one voter's etcd client port. The cluster served 26 PUTs in 30 s instead of 620, with
pauses of 14 s and 503s, and did not recover by itself.

**Cause:** The voter's backoff (1 s, then 2 s) began before its rejoin and expired while that generation started, so the next
rejoin followed at once. After three failures the voter exited, which reset the backoff. `RejoinThrottle` delays only the first
rejoin of a process.

**Fix:** If etcd fails to start, or exits before its first answer, the backoff is at least 10 s and begins at that failure. It
doubles up to 5 minutes. A voter that asks a writer to rejoin stays up, and so keeps its backoff. Without a writer it still exits
at the third failure.

**Cost:** Each attempt still pauses writes once. After the fault is repaired, the voter rejoins up to 5 minutes later unless it is
restarted.

**Test:** `tests/regression/metadata/restarts/test_etcd_start_failure_pauses_writes.py`.
