# A new rack that was down stopped all PUTs

**Found by:** A developer (a model), by reading.

**Symptom:** A cluster of one rack gained a second, whose only registered node stopped. Every PUT failed, and no command
ended that.

**Cause:** The cluster had two racks, and the replicas of a block are never all in one of two. The refusal is that
guarantee. The bug was that a drain did not remove the rack.

**Fix:** That of [drained-rack-stops-puts.md](drained-rack-stops-puts.md): PUTs succeed after `drain RACK`.

**Rejected:** Not counting a rack that is down and empty. A new cluster of several racks would then put all replicas into the
rack that starts first. The first version of the test expected that, and was replaced.

**Cost:** Unmeasured.

**Test:** `tests/regression/s3/writes/test_down_node_in_new_rack_stops_puts.py`.
