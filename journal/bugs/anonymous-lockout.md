# Connections without credentials locked a gateway

**Found by:** an independent tester (a model), S3.

**How it showed:** Clients that pipelined unsigned requests and read nothing made 12 of 12 signed GETs fail.

**Cause:** A connection counted as busy before authentication, and while its error response was blocked.

**Fix:** It becomes busy only once its signature is verified.

**Cost:** Not measured.

**Tests:** `tests/regression/s3/overload/test_anonymous_lockout.py`.
