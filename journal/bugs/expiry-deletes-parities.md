# Upload expiry left archived parts without redundancy

**Found by:** an independent tester (a model), upload expiry.

**How it showed:** After an undetected rollback, an upload with archived parts expired. The ten data files were kept and
the four parities deleted, so the loss of one node made the object of a newer backup unreadable.

**Cause:** [The delete condition](rollback-expires-completed-upload.md) was only on the parts' own blocks.

**Fix:** When a stripe is erased, all its pieces get the whole-file condition of any of them.

**Cost:** After a node's gap, such a stripe's files stay three days longer, with any other deleted data in them.

**Tests:** The `archived` case of tests/regression/restore/quarantine/test_rollback_expires_completed_upload.py.
