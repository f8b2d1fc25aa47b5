# The quarantine of an expired write ran during the freeze

**Found by:** a lead from reading the code, confirmed by a developer (a model) with a unit test.

**Symptom:** after a freeze longer than `quarantine`, the unfreeze at once tombstoned the files of writes that were open in the
backup, while other orphans got their three days.

**Cause:** such a write expires during the freeze, which only postponed the end of its quarantine.

**Fix:** the end of a freeze restarts every quarantine, also those that the backup has.

**Cost:** a file that was in quarantine before a freeze stays up to three days longer.

**Test:** `TheQuarantineOfAnExpiredWriteDoesNotRunDuringAFreeze` in `src/metadata/quarantine_test.cc`.
