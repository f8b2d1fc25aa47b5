# `--unread-for` archived blocks that had just been read

- **Found by:** an independent tester (a model).
- **Symptom:** All 30 blocks were archived if the job started, or the gateway was stopped, right after the
  reads.
- **Cause:** Gateways report reads every 3 s. Neither a job nor a stop waited for that, and an unanswered
  report was dropped.
- **Fix:** The selection waits 5 s. Reports are repeated until answered, with up to 200,000 further blocks
  pending per thread. On SIGTERM a gateway refuses further reads and reports the rest. Still open: a crash
  loses the last 3 s; closing that needs a metadata write before each first GET is answered.
- **Cost:** Each pass and forecast with `--unread-for` starts 5 s later. A gateway's stop takes up to 2 s.
- **Tests:** `test_unread_for_misses_reads.py`
