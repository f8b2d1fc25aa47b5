# A maintenance failed a PUT in flight

**Found by:** an independent tester (a model), repair and maintenance.

**How it showed:** With all three holders of a block in maintenance, its PUT got 503.

**Cause:** The metadata refuses such a block, and the gateway did not know that as a reason to rewrite it.

**Fix:** It does now.

**Cost:** None.

**Tests:** `tests/regression/repair/maintenance/test_maintenance_fails_put_in_flight.py`.
