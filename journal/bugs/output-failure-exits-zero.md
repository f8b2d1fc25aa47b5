# Commands exited with 0 although their output was lost

**Found by:** an independent tester (a model), clients.

**How it showed:** `key create > /dev/full` lost the only copy of the secret and reported success.

**Cause:** Nothing checked the state of standard output.

**Fix:** `RunCommandLine` flushes it, and exits with 1 if any write failed. The command's effect stays, as the error says.

**Cost:** None.

**Tests:** `tests/regression/operations/command_line/test_output_failure_exits_zero.py`.
