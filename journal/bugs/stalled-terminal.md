# A stalled terminal hung the gateway

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** With an unread pseudoterminal as stderr, no request was answered after about 60 DELETEs.

**Cause:** POLLOUT promises room for a write only on a pipe.

**Fix:** The log's own thread does the blocking write.

**Cost:** Not measured.

**Tests:** `test_gateway_serves_with_blocked_stderr[openpty]`.
