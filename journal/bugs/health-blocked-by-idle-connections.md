# 64 idle connections blocked `/health`

**Found by:** an independent tester (a model), access.

**How it showed:** 10 of 10 health checks failed, and `status` called a working gateway down.

**Cause:** The page server of every role closed each connection beyond its 64th.

**Fix:** It uses the gateway's connection table, which moved to `net` for that.

**Cost:** Not measured.

**Tests:** `tests/regression/operations/monitoring/test_health_blocked_by_idle_connections.py`.
