# A rejoin backoff prolonged an outage

**Found by:** an independent tester (a model), metadata.

**How it showed:** After a healed partition, the loss of one voter stopped reads and writes for 39 s.

**Cause:** Two pairs evicted each other, which doubled their backoff. It still applied when the remaining writer had no
quorum.

**Fix:** The writer reports whether three members follow it. Voters do not evict a serving generation, and ignore their
backoff once the writer has lacked a quorum for 2 s.

**Cost:** Unmeasured.

**Tests:** `tests/regression/metadata/restarts/test_rejoin_backoff_outage.py`.
