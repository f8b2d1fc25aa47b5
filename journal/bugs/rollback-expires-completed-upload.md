# After an undetected rollback, upload expiry deletes a completed object

**Found by:** an independent tester (a model), quarantine fixes.

**How it showed:** The voters returned to a copy in which an upload was open, and the nodes had lost their history
marks. The upload expired, its 15 files were deleted at once, and a restore of a newer backup could not read the object.

**Cause:** [Expiry waits](upload-expiry-skips-quarantine.md) only after a freeze. An upload does not record its branch.
With the defaults, the files go before a quarantine would have ended only if the upload has been idle for four days in
the old metadata.

**Fix:** Expiry marks each block of the upload's parts, so that for one quarantine its files get a conditional delete.
A node that has had a gap since the part was stored keeps the file, which is then quarantined. Delaying the expiry itself
after each voter's restart was rejected, since it would break `upload_expiry`.

**Cost:** After a gap, the files of an expired upload stay three days longer, and so do those of a packed block with one of
its parts that is removed within three days. Two new fields; no new format version.

**Tests:** tests/regression/restore/quarantine/test_rollback_expires_completed_upload.py, and `ExpiredUploadTest`.
