# A gateway that could serve nothing called itself healthy

**Found by:** an independent tester (a model), access.

**How it showed:** With all voters stopped, `/health` answered 200.

**Cause:** The check was a constant.

**Fix:** Each event loop queries the metadata every second. `/health` fails once one has had no answer for 10 s, which
also covers a hung loop.

**Cost:** One small query a second for each event loop.

**Tests:** `tests/regression/operations/monitoring/test_gateway_healthy_without_metadata.py`.
