# A rejoin just after a takeover stalled reads

**Found by:** an independent tester (a model), voters.

**How it showed:** After a kill and restart of the writer, GETs stalled until the next generation had started: for 0.4 to 0.9 s in
6 of 24 restarts, and for 3.5 s with a slow etcd. No request failed, and none was stale.

**Cause:** The new writer accepted the rejoin before its first entry was acknowledged. `Writer::Drain` waited only for batches, and
that entry belongs to none. The promises then kept it unacknowledged, and reads waited for it.

**Fix:** A writer refuses a rejoin until its first entry is acknowledged. `Drain` also waits for that entry, which covers the
voters that propose by themselves.

**Cost:** A refused voter asks again after 1 s. If the writer needs that voter to commit, the voter proposes by itself after 2 s.

**Test:** `tests/regression/metadata/restarts/test_rejoin_after_takeover_stalls_reads.py`. The bug is a race, so the test detects it in only some runs.
