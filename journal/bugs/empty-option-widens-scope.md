# `set-share 90% --rack ""` raised the cap of every link

**Found by:** an independent tester (a model), operator tools.

**How it showed:** With an unset shell variable, `--rack` and `--link` changed the cluster's share, and `archive run
--bucket ""` archived every bucket. `force-recover --accept-data-loss=false` sent its request.

**Cause:** The commands took an empty string for an absent option, and a required flag counted as given whatever its
value.

**Fix:** `RunCommandLine` refuses an empty value for every option but `--prefix` and `--description`, and a value that
negates a required flag.

**Cost:** A script that passes an empty value to mean the default must leave the option out.

**Tests:** tests/regression/operations/command_line/test_empty_option_widens_scope.py.
