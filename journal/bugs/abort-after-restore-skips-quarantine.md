# A gateway of 0.2.0 expired a completed upload after a restore

**Found by:** an independent tester (a model), upload expiry.

**How it showed:** A restored backup had the upload as open. A gateway of 0.2.0 expired it, its files were deleted at
once, and a newer backup could not read the object.

**Cause:** That gateway's expiry is the same request as a client's abort. A cleanup script would have had the same
effect.

**Fix:** Until `quarantine` has passed since the freeze, the files of a part that predates the recovery are quarantined,
whatever releases it. After a rollback that nothing notices, an expiry by such a gateway still cannot be told from an
abort.

**Cost:** Such parts stay three days longer.

**Tests:** `test_parts_aborted_after_a_restore_are_quarantined` in
tests/regression/restore/quarantine/test_rollback_expires_completed_upload.py; `ExpiredUploadTest`.
