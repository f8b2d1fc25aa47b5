# A voter with the latest log and no etcd blocked every generation

**Found by:** an independent tester (a model), core.

**How it showed:** After a cold start, the former writer had one entry more than the others, and its etcd peer port was
blocked. No request succeeded in 45 s, and `force-recover` was refused.

**Cause:** Only a holder of a generation's base may take over, and only an elected writer served its log.

**Fix:** A member that lacks the base a second after it joined copies it from the source, as entries (`FetchBaseRequest`) or as a
checkpoint. The base ends in an earlier generation, so the copy acknowledges nothing; `models/guard.pml` already allowed that
step. Choosing another base was rejected: the latest log may hold the only copy of an acknowledged write.

That alone left writes paused for 85% of the time, because the faulty voter asked for a new generation after each start. A
member whose etcd has never answered now waits 5 minutes while there is a writer; it still acknowledges entries.

**Cost:** In the tester's case, the start takes 7 s. One new RPC. A source of 0.2.0 or 0.1.0 lacks it, and still has to become the writer itself.

**Tests:** `tests/regression/metadata/restarts/test_unusable_source_blocks_generations.py`.
