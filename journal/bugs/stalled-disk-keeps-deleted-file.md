# A file that was deleted while its disk hung stayed for an hour

**Found by:** an independent tester (a model), core.

**How it showed:** A voter restarted, a disk hung, and an object of an open block was deleted. Its file was still there
60 s after the disk answered again.

**Cause:** The node could not evaluate the conditional delete, and answered that it was unconfirmed. Only a reconcile
finds such a file, and the end of a stall started none.

**Fix:** The node remembers the disks that such a delete had to skip, and reconciles when one serves again.

**Cost:** One more reconcile after such a stall; not measured.

**Tests:** tests/regression/space/deletion/test_stalled_disk_keeps_deleted_file.py.
