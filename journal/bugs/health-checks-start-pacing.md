# Health checks started the pacing of connections

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** On a busy gateway, 30 empty connections a second made new clients wait up to 11 s.

**Cause:** The backlog counted every closed connection as an abandoned request.

**Fix:** It ignores those that sent no byte.

**Cost:** None.

**Tests:** `ConnectionBacklogTest.OnlyAbandonedConnectionsStartThePacing`.
