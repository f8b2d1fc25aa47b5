# `set-share` names no cause after a recovery

**Found by:** a developer (a model).

**How it showed:** With no node running after a restore, it failed after 30 s with "no archiver leader answered".

**Cause:** The leader repeats the change until half of the nodes have returned their overrides, and does not answer
meanwhile.

**Fix:** The cluster view says why the policy is not current, and a `set-share` that gets no answer reports that. It also says
that the change may still take effect, since the leader keeps repeating it.

**Cost:** None.

**Tests:** `test_early_set_share_names_its_cause`.
