# The simulation required a stripe that frees no space

**Found by:** CI.

**How it showed:** On one commit, seed 70 did not converge: every job left 14 blocks, ten of them as `no-space-freed`.

**Cause:** The check allowed only a remainder of nine blocks, although a job is documented to skip such a stripe.

**Fix:** At its deadline, and not before, the check allows ten more blocks if the longest and the nine shortest would
free no space. The seed then passed on that commit. Since an independent check, the last job must also have skipped ten
blocks for that reason.

**Cost:** None.

**Tests:** `test_fault_schedules_keep_every_invariant_and_converge`.
