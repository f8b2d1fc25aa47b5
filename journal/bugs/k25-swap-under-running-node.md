# Deletes missed a disk that had just been swapped

**Found by:** an independent tester (a model), disks.

**Symptom:** 86 of 600 files stayed after their deletes were acknowledged.

**Cause:** Files are reached by path. Until the monitor's next check, a delete looked on the other disk and took the file for
absent. Reads and the reconcile had the same mistake.

**Fix:** Before a delete, a read, a listing or the reconcile concludes that a file is absent, `PieceStore::ConfirmAbsence`
checks that the directory is the one that was opened. Otherwise the call is `Unavailable` and is retried. Descriptors in
place of paths were rejected: they would prevent an unmount.

**Cost:** One `stat` for each call that misses a file; unmeasured.

**Tests:** `tests/regression/space/deletion/test_swap_under_running_node.py`; `src/store/piece_store_test.cc`.
