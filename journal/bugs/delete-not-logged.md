# A delete could take effect without a log line

**Found by:** an independent tester (a model), clients.

**How it showed:** The gateway was killed between its request and the answer. The object was gone, and no process had
logged it.

**Cause:** The line followed the answer.

**Fix:** A `deleting` line precedes the request.

**Cost:** Two log lines for each deleted key.

**Tests:** `tests/regression/s3/protocol/test_delete_not_logged.py`.
