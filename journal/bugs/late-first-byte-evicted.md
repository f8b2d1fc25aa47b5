# A client whose first byte was late was evicted

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** With `max_connections` full of stalled downloads, 30 of 40 clients that sent their first byte after
150 ms were reset.

**Cause:** [Any silent connection](young-connections-evicted.md) went before the stalled ones.

**Fix:** Up to 32 young connections are spared, silent or not.

**Cost:** Beyond 32, a client that stays silent for 100 ms can still be reset on a full gateway.

**Tests:** `ConnectionTableTest.StalledConnectionsGiveWayToABurstUnlessItIsSilent`.
