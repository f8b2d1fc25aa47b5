# A PUT committed a replica that a rollback had shortened

**Found by:** an independent tester (a model), data path.

**Symptom:** A disk returned with half of a block during an upload. The PUT got 200 with a live replica of 2 of 4 MiB.

**Cause:** That of [stripe-commits-without-parities.md](stripe-commits-without-parities.md). The shorter length that the
reconcile had stored counted only after a restart.

**Fix:** The disk generation described there. A reconcile's confirmation of a pending copy names the disk and its
generation too, so a second reopening voids it.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/writes/test_put_commits_replica_of_rolled_back_disk.py`; `src/metadata/copy_holder_test.cc`.
