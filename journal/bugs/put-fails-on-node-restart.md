# A PUT failed while one of its nodes restarted

**Found by:** an independent tester (a model), request histories.

**Symptom:** 165 of 480 PUTs that ended while a node started got 503 after their whole body.

**Cause:** `meta` rightly refuses a copy between its node's restart and the reconcile that finds it, and the gateway
gave up.

**Fix:** A refusal leaves the write open. The gateway finds the blocks with a stale copy by the check that `meta` uses,
copies each into a new block, and commits again, up to four times. Waiting for the reconcile was rejected: its time
grows with the node's files, and it cannot help if the copy is gone.

**Cost:** Such a PUT reads and writes those blocks once more, one at a time; unmeasured.

**Tests:** `tests/regression/s3/writes/test_put_fails_on_node_restart.py`.
