# A slow reader of the log stalled the gateway

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** With a reader of 20 KB/s and two large deletes, small GETs took 40 s.

**Cause:** Each line waited up to 250 ms for [the writing thread](delete-log-lost-at-stop.md), with no bound on the sum.

**Fix:** Callers wait for 250 ms in a second at most, and not at all until a reader that has fallen behind catches up. A
stop waits up to 5 s for the buffered lines.

**Cost:** A kill loses the lines that a slow reader has not taken.

**Tests:** `test_gateway_serves_beside_a_slow_reader`.
