# An early gateway put three replicas in one rack

**Found by:** an independent tester (a model), upgrades.

**How it showed:** With one rack upgraded from 0.1.0, an upgraded gateway acknowledged PUTs with all replicas in that
rack.

**Cause:** Two fixes met: such a gateway treats the nodes of 0.1.0 as draining, and a rack of draining nodes no longer
counts for placement.

**Fix:** It treats them as in maintenance, so their racks count, and it is unhealthy until two racks are upgraded.

**Cost:** None.

**Tests:** `tests/regression/operations/upgrade/test_upgrade_early_gateway_writes_one_rack.py`.
