# Unsigned requests made an idle gateway refuse uploads

**Found by:** an independent tester (a model), clients.

**How it showed:** 15 s after 4,000 unsigned requests on closed connections, half of 400 uploads got `SlowDown`.

**Cause:** Any abandoned request lowered the concurrency limit, and only answered requests raised it.

**Fix:** Admission follows authentication, and the limit is lifted after 10 s without an abandoned request.

**Cost:** An overloaded gateway verifies a signature before it drops a request. Not measured.

**Tests:** `tests/regression/s3/overload/test_abandoned_requests_lower_limit.py`.
