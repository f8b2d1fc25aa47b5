# The deployment failed beside a busy node

**Found by:** an independent tester (a model), operator tools.

**How it showed:** One of 170 deployments ended with `chown: ... incoming/ID: No such file or directory`.

**Cause:** `chown -R` traversed the live data directories.

**Fix:** It names the exported files and the data directories, and recurses only for roles that are not running.
Never recursing, the first version, left a voter that root had restored unreadable; an independent tester (a model) found that.

**Cost:** Not measured.

**Tests:** `tests/regression/operations/deployment/test_deploy_chown_fails_under_load.py`.
