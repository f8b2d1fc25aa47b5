# A restart forgot the deletes of an absent disk

**Found by:** an independent tester (a model), data path.

**Symptom:** the files of deleted objects stayed for the quarantine, although nothing awaited deletion.

**Cause:** the node acknowledged the deletes and remembered them only in memory. Their tombstones were purged, so the files became
unknown.

**Fix:** the node's answer names the copies that no disk has removed. Their purge leaves a record for 30 days plus the quarantine,
with which a reconcile tombstones the file at once. Keeping the tombstones was rejected: those of one dead disk would block its
node's queue.

**Cost:** two small keys per unconfirmed delete; unmeasured.

**Test:** `tests/regression/space/deletion/test_deferred_deletes_lost_at_restart.py`; `src/metadata/quarantine_test.cc`.
