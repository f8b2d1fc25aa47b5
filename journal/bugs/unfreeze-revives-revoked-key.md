# A quick fsck after a restore brought a revoked key back for seconds

**Found by:** CI, as a failure of tests/regression/restore/keys/test_restore_revives_revoked_key.py in one run.

**How it showed:** A GET with a key that was revoked after the backup got 200, less than a second after the restore.

**Cause:** The metadata withholds access keys only while deletes are frozen, because a writer of an earlier release ends
the freeze without ending the wait for the nodes' revocations. On a small cluster `fsck` ended the freeze before any
node had returned its records.

**Fix:** UnfreezeDeletes answers Unavailable until that wait has ended, and `fsck` waits up to 30 s.

**Cost:** The freeze lasts at least 2 s after half of the nodes have reported.

**Tests:** PolicyTest.TheFreezeOutlastsTheRecovery, and the regression test above.
