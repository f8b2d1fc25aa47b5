# A stalled log reader hung the gateway

**Found by:** an independent tester (a model), reports.

**How it showed:** After 279 deletes no request was answered, while `/health` said 200.

**Cause:** Every role wrote its log with blocking writes on its event loops.

**Fix:** A thread writes the log. While its reader is stalled, lines are buffered, up to 16 MiB. A first version, which
polled for room instead, [lost lines](delete-log-lost-at-stop.md) and [hung on a terminal](stalled-terminal.md). spdlog's asynchronous
logger was rejected, because the roles exit without cleanup and would lose their last lines. A voter's etcd still writes
to stderr itself.

**Cost:** Beyond the buffer, lines are dropped and counted.

**Tests:** `tests/regression/operations/monitoring/test_blocked_stderr.py`.
