# A brief I/O error deleted files that the quarantine had to keep

**Found by:** an independent tester (a model), core.

**How it showed:** After a restore, the disks returned EIO for 2 s while a conditional delete arrived. The files were
deleted when the disks returned, and a later backup could not read ten objects.

**Cause:** [An earlier fix](conditional-delete-of-broken-file.md) took any failed `stat` for a file without data. The
unlink failed too, and was deferred without its condition. By reading, an unmounted disk had the same effect.

**Fix:** Only a confirmed absence or a corrupt entry counts as no data. After any other error the delete is unconfirmed,
and the next reconcile repeats it with its condition.

**Cost:** None.

**Tests:** tests/regression/restore/quarantine/test_io_error_skips_quarantine.py.
