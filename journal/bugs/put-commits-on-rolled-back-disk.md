# A PUT committed replicas that a returning disk had lost

**Found by:** an independent tester (a model), disks.

**Symptom:** A disk returned old during an upload. The PUT got 200 with ten live copies that had no file.

**Cause:** That of [stripe-commits-without-parities.md](stripe-commits-without-parities.md).

**Fix:** The disk generation described there. The gateway then [rewrites the refused
blocks](put-fails-on-node-restart.md).

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/writes/test_put_commits_on_rolled_back_disk.py`; `src/metadata/copy_holder_test.cc`.
