# `key create --description= --read-only` created a key that can write

**Found by:** an independent tester (a model), clients.

**How it showed:** The key's description was `--read-only`, and it deleted objects.

**Cause:** CLI11 treats `--name=` as `--name` and takes the next argument.

**Fix:** `RunCommandLine` passes the empty value as an argument of its own, for every command.

**Cost:** None.

**Tests:** `tests/regression/operations/command_line/test_empty_option_consumes_next_argument.py`.
