# PUTs failed during the rolling upgrade from 0.2.0

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** In the documented order, 5 and 9 of 20 multi-block PUTs got 503 while the nodes restarted. No data was lost.

**Cause:** A gateway of 0.2.0 has [this bug](put-fails-on-node-restart.md), and the order restarted every node under it.

**Fix:** From 0.2.0, the gateways are upgraded before the nodes. No program changed, so the previous order still fails
such PUTs.

**Rejected:** `meta` cannot accept the commit, because a restarted node may have lost the file. It could make the gateway
retry until the reconcile, but that gateway gives up after 15 s, a reconcile grows with the node's files, and the retry of
a group commit would stall or fail other clients' PUTs.

**Cost:** The order now differs between 0.1.0 and 0.2.0.

**Test:** `tools/check_rolling_upgrade.py`, which follows the new order. CI does not build 0.2.0, so it runs by hand.
