# Two rare orders still let a stale node end the wait for revocations (partly open)

**Found by:** an independent tester (a model), restore fixes.

**How it showed:** A revoked key got 200 after drained nodes were paused from one restore to the next, and after an
empty replacement was killed between formatting its disk and writing `policy`.

**Cause:** [Both facts](stale-node-quorum-revives-key.md), that the node was a holder before the recovery and that its
disks are new, were only in memory.

**Fix:** A node forgets the first when the branch changes, as at every restore. Doing so at its next registration failed: a second tester
showed that a node need not register again (tests/regression/restore/keys/test_paused_holder_revives_key.py). The second is open, for a window
of tens of milliseconds. Two fixes were designed and not built. Formatting every disk with the flag would also flag a
node that gains one disk. Taking a disk without pieces or a history mark for new would keep real holders from counting.

**Cost:** None.

**Tests:** tests/regression/restore/keys/test_holder_state_in_memory_revives_key.py; the killed replacement is an expected failure.
