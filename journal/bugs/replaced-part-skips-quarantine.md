# Uploading a part again after a restore deleted a completed object's files

**Found by:** an independent tester (a model), restore fixes.

**How it showed:** A restored backup had an upload as open. Its client sent part 1 again, and a newer backup could not
read the completed object.

**Cause:** [The delete condition](abort-after-restore-skips-quarantine.md) applied only when an upload was closed.

**Fix:** A replaced part gets it too. Its release goes through the queue, since its block may be one that the same
transaction appends to.

**Cost:** Such a part stays three days longer.

**Tests:** tests/regression/restore/quarantine/test_replaced_part_skips_quarantine.py.
