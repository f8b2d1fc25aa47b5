# A lower share was late while the leader stalled

- **Found by:** an independent tester (a model).
- **Symptom:** With the main thread stopped for 10 s, links carried 5.6 times the new cap.
- **Cause:** Only the main loop read `set-share`, while the lease thread went on renewing.
- **Fix:** The command also sends its request to the lease ports. The lease thread limits the leases and
  queues the request for the main loop. Tying every renewal to the main loop was rejected: a backlog would
  abort stripes without any share change.
- **Cost:** A stall of 2 s during any `set-share` aborts the tasks in flight. The override is stored twice.
  The command of an older release does not reach the lease thread.
- **Tests:** `test_lower_share_late_archiver_stall.py`
