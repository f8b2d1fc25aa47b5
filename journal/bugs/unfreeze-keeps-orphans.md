# The unfreeze did not start the quarantine of orphans

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** the orphans stayed after `fsck --force-unfreeze`, and the next `fsck` failed on them.

**Cause:** the freeze ignores reports of unknown files, and nothing repeated them before the periodic reconcile.

**Fix:** the unfreeze raises a counter in the heartbeat's answer, on which each node reconciles within 3 s. The manual now says
that orphans get the quarantine.

**Cost:** one reconcile of every node per unfreeze; unmeasured.

**Test:** `tests/regression/restore/quarantine/test_unfreeze_keeps_orphans.py`.
