# `maintenance start` counted a voter that was cut off

**Found by:** an independent tester (a model), repair and maintenance.

**How it showed:** It accepted a rack with two voters, and switching that off stopped the cluster.

**Cause:** It counted members of a generation, which a voter remains while it reaches no other.

**Fix:** It counts voters whose writer has just had a quorum.

**Cost:** During an election it refuses a rack that has a voter.

**Tests:** `test_maintenance_without_quorum_is_refused[True]`.
