# A stop lost the log lines of acknowledged deletes

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** With a slow reader of stderr, SIGTERM after a DeleteObjects of 1,000 keys left 879 of them in the
log.

**Cause:** The first fix for [a stalled reader](blocked-stderr.md) buffered lines as soon as the pipe was full for a
moment.

**Fix:** A thread writes the log, and each caller waits for its line. A stop flushes the rest.

**Cost:** Each line costs a thread switch (not measured). Lines that a stalled reader has not taken are lost at a stop.

**Tests:** `test_acknowledged_deletes_reach_a_slow_reader_before_a_stop`.
