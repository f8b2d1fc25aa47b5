# A mistyped `disk add` could not be undone

**Found by:** an independent tester (a model), disks.

**Symptom:** The path stayed `expected`, and its alert never ended.

**Cause:** No request removed an expected path that had no disk record.

**Fix:** `disk remove` withdraws it, through the new field `ChangeDisksRequest.withdrawn_paths`. Under a writer of an earlier
release the command fails and says so.

**Cost:** One more query in that command.

**Tests:** `tests/regression/node/disks/test_disk_add_cannot_be_undone.py`; `src/metadata/disks_test.cc`.
