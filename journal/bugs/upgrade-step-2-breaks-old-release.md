# Setting `test_stand_in` broke the running 0.1.0

**Found by:** an independent tester (a model), backup, restore and upgrade.

**How it showed:** After the changelog's step 2, the backup failed and a deposed archiver exited with `unknown key`.

**Cause:** 0.1.0 rejects the key, and later versions need it on a shared host. Another order of the steps would only
move the interval in which a restart fails.

**Fix:** When `init` adds the key to an existing cluster, it writes it as a marked comment that this version reads. A
file that already has the key keeps it, for a running 0.2.0. A key in an inline table is not hidden.

**Cost:** A comment in `cluster.toml` that has an effect, and that 0.2.0 ignores.

**Tests:** `tests/regression/operations/upgrade/test_upgrade_step_2_breaks_old_release.py`; `HiddenSettingsTest`.
