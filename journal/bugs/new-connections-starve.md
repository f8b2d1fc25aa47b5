# New connections starved beside busy ones

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** Beside 2,000 keep-alive clients on one thread, some new connections got no byte in 30 s.

**Cause:** The fix for [retrying clients](retry-overload.md) started two connections in each turn of the loop, although
no client had left.

**Fix:** Pacing applies only while over a quarter of the connections are abandoned in the backlog, or abandoned requests
have halved the admission limit.

**Cost:** Not measured.

**Tests:** `ConnectionBacklogTest.OnlyAbandonedConnectionsStartThePacing`.
