# Upload expiry deleted an object whose completion a restore had lost

**Found by:** an independent tester (a model), operator tools.

**How it showed:** A backup had a multipart upload as open. After its restore the upload expired and its files were
deleted at once, so a restore of a newer backup could not read the completed object.

**Cause:** Expiry took the upload's age from metadata that may lack its completion.

**Fix:** The metadata refuses an expiry while deletes are frozen and for `quarantine` afterwards. A client's own abort
still takes effect.

**Cost:** After a recovery, abandoned uploads stay up to three days longer.

**Tests:** CommitConditionsTest.NoUploadExpiresUntilAQuarantineAfterARecovery.
