# A node that was drained while down kept its files

**Found by:** an independent tester (a model), histories.

**Symptom:** after its return, its replaced files stayed for the quarantine, with the bytes of deleted objects.

**Cause:** the drain purges the tombstones of a node that is down, so the files became unknown.

**Fix:** these purges count as [unconfirmed](deferred-deletes-lost-at-restart.md). They also request a reconcile, because a node
that was only cut off does not restart.

**Cost:** two small keys per copy of the node, for 33 days; unmeasured.

**Test:** `tests/regression/space/deletion/test_drained_node_keeps_deleted_files.py`; `src/metadata/quarantine_test.cc`.
