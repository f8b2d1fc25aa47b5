# After a second restore, added disks stayed unrecorded

**Found by:** an independent tester (a model), operator tools.

**How it showed:** Running nodes never offered the disks that had been added since the backup again. Most PUTs got 503,
and deletes stayed frozen.

**Cause:** A node took an offer for refused whenever it opened no disk, although the metadata had accepted disks that
were already open. It never repeats a refused offer.

**Fix:** An offer counts as refused only if the node's record is unchanged too.

**Cost:** None.

**Tests:** `tests/regression/restore/identity/test_second_restore_forgets_added_disks.py`.
