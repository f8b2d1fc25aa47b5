# The simulation required a stripe that frees no space

**Found by:** CI.

**How it showed:** On one commit, seed 70 did not converge: every job left 14 blocks, ten of them as `no-space-freed`.

**Cause:** The check allowed only a remainder of nine blocks, although a job is documented to skip such a stripe.

**Fix:** At its deadline, and not before, the check accepts more than nine blocks only if the last job's skips account for
every replicated block and byte: ten as `no-space-freed`, at most nine as `remainder`, and none for another reason. Ten of the
blocks must have exactly the bytes of that skip, and free no space. One of seeds 1 to 4,000 needed this rule.

**Failed attempts:** The first two versions allowed any ten more blocks if some stripe of them would free no space.

**Cost:** None.

**Tests:** `test_fault_schedules_keep_every_invariant_and_converge`.
