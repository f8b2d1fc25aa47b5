# `set-share` names no cause after a recovery

**Found by:** a developer (a model).

**How it showed:** With no node running after a restore, it failed after 30 s with "no archiver leader answered".

**Cause:** The leader repeats the change until half of the nodes have returned their overrides, and does not answer
meanwhile.

**Fix:** None yet.

**Cost:** None.

**Tests:** `test_early_set_share_names_its_cause`, an expected failure.
