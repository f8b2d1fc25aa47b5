# A large upload could not be aborted, or replace a large object

- **Found by:** an independent tester (a model), clients.
- **Symptom:** 500 for the abort of 245,760 blocks, and for 110,592 blocks over as many.
- **Cause:** The release records of all blocks had to fit in 4 MiB, with the new record.
- **Fix:** Abort, expiry and completion leave excess parts to the background (table `Z`), and the [transaction
  limit](put-exceeds-transaction-limit.md) covers two of the largest records. Too many blocks get `EntityTooLarge`.
- **Cost:** Their space is freed later. Unmeasured.
- **Tests:** `src/metadata/closed_uploads_test.cc`.
