# New clients evicted each other beside stalled downloads

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** With `max_connections` full of stalled downloads, 96 of 128 HTTPS clients that connected at once were
reset.

**Cause:** To spare [steady readers](steady-readers-evicted.md), at most 32 young connections were kept, also those in
their handshake.

**Fix:** A young connection goes before a stalled one only if it has sent no byte. Still open: a client that sends
nothing for 100 ms after it connects cannot be told from a keyless flood, and sparing it evicts steady readers again. The
tester's script still shows 0 to 3 resets among 128 clients.

**Cost:** None.

**Tests:** `ConnectionTableTest.StalledConnectionsGiveWayToABurstUnlessItIsSilent`.
`test_stalled_downloads_give_way_to_clients_that_send_late` is an expected failure.
