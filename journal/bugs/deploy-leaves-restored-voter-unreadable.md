# A voter that root had restored did not start

**Found by:** an independent tester (a model), review of [an earlier fix](deploy-chown.md).

**How it showed:** After `metadata restore` as root and a deployment, the voter exited with "Permission denied".

**Cause:** The deployment no longer changed the owner of the files inside a data directory.

**Fix:** It does so for each role that is not running.

**Cost:** Unmeasured.

**Tests:** `test_chown_skips_the_files_of_running_roles[False]`.
