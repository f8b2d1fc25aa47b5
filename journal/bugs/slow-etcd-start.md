# A slow start of etcd stopped writes

**Found by:** an independent tester (a model), recovery.

**How it showed:** With a start of 5 s, no PUT succeeded for 70 s after a follower restarted.

**Cause:** The first member started alone, and the others' promises expired meanwhile. No timeout adapted.

**Fix:** The others wait at most 1.5 s for the first. The timeouts of a start double with each generation that gets no
entry, up to eightfold.

**Cost:** After several failed generations, the next is replaced after up to 32 s instead of 4 s; unmeasured.

**Tests:** `tests/regression/metadata/restarts/test_slow_etcd_start.py`.
