# An early gateway aborted the voters of 0.1.0

**Found by:** an independent tester (a model), operator's tools.

**How it showed:** With one upgraded meta, GETs of small objects aborted three voters. Under old metas or nodes, an
upgraded gateway failed requests and reported health.

**Cause:** It packed objects, whose records 0.1.0 cannot parse, and used methods that 0.1.0 lacks.

**Fix:** Gateways pack only at format version 2, which waits for every meta. A gateway reads from nodes of 0.1.0, writes
only to upgraded ones, and fails `/health` while no meta lists access keys or too few nodes are upgraded.

**Cost:** Until then its load balancer needs a gateway of 0.1.0: an upgraded one cannot write to the old nodes.

**Tests:** `tests/regression/operations/upgrade/test_upgrade_early_gateway_aborts_old_voters.py`, `test_upgrade_node_before_metas.py`.
