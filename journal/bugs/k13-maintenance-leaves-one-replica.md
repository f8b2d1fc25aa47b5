# A maintenance left blocks on one replica

**Found by:** A known issue, reproduced by an independent tester (a model), disks.

**How it showed:** With two racks in maintenance, 34 of 200 blocks kept one replica, and one further loss made 12
objects unreadable.

**Cause:** The outage table deferred every copy in maintenance, whatever the loss margin.

**Fix:** It defers at most one replica of a block and three pieces of a stripe. The others are rebuilt after the usual
delay. A refusal was not chosen: it would forbid the maintenance of any rack that holds four pieces of a stripe.

**Cost:** One decode for each stripe with four pieces in the rack that is off, and one copy for each block with two
replicas there. Not measured.

**Tests:** src/repair/outage_table_test.cc, tests/regression/repair/maintenance/test_maintenance_leaves_one_replica.py.
