# New clients evicted each other beside stalled downloads

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** With `max_connections` full of stalled downloads, 96 of 128 HTTPS clients that connected at once were
reset.

**Cause:** To spare [steady readers](steady-readers-evicted.md), at most 32 young connections were kept, also those in
their handshake.

**Fix:** A young connection goes before a stalled one only if it has sent no byte.

**Cost:** None.

**Tests:** `ConnectionTableTest.StalledConnectionsGiveWayToABurstUnlessItIsSilent`.
