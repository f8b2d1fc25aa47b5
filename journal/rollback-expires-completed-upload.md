# After an undetected rollback, upload expiry deletes a completed object

**Found by:** an independent tester (a model), quarantine fixes.

**How it showed:** The voters returned to a copy in which an upload was open, and the nodes had lost their history
marks. The upload expired, its 15 files were deleted at once, and a restore of a newer backup could not read the object.

**Cause:** [Expiry waits](upload-expiry-skips-quarantine.md) only after a freeze. An upload does not record its branch.
With the defaults, the files go before a quarantine would have ended only if the upload has been idle for four days in
the old metadata.

**Fix:** Open, and not attempted. Delaying expiry after each voter's restart would break `upload_expiry`; the parts'
tombstones need a delete condition instead.

**Cost:** None.

**Tests:** tests/regression/test_rollback_expires_completed_upload.py, an expected failure.
