# A write-protected backup could not be restored

**Found by:** an independent tester (a model), operator tools.

**How it showed:** Without root's privileges, `metadata restore` failed on the `LOCK` file of the voter's new database.

**Cause:** The copies kept the mode of the backup's files.

**Fix:** Each copy is made writable for its owner.

**Cost:** None.

**Tests:** tests/regression/restore/service/test_read_only_backup_refused.py.
