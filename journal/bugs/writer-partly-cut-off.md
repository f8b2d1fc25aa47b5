# A writer cut off from the nodes stopped all PUTs

**Found by:** an independent tester (a model), histories.

**How it showed:** All nodes counted as down, and PUTs got 503 until the partition ended.

**Cause:** Heartbeats were only redirected to the writer.

**Fix:** They are [forwarded](writer-cut-off-from-clients.md) like every request for the writer.

**Cost:** Unmeasured.

**Tests:** `tests/regression/metadata/partitions/test_writer_partly_cut_off.py`.
