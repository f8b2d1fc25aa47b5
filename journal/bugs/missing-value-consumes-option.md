# `key create --description --read-only` created a key that can write

**Found by:** an independent tester (a model), clients.

**How it showed:** With an unset, unquoted shell variable as the description, the key's description was `--read-only`.

**Cause:** CLI11 takes any next argument as an option's value.

**Fix:** `RunCommandLine` refuses, for every option, a separate value that has the form of a long option.

**Cost:** Such a value must be written as `--name=VALUE`.

**Tests:** `tests/regression/operations/command_line/test_missing_value_consumes_option.py`.
