# DeleteBucket failed on many unfinished uploads

- **Found by:** an independent tester (a model), reports.
- **Symptom:** 409 with 1,001 uploads, and 500 with 80,000 parts.
- **Cause:** One transaction removed every upload and part.
- **Fix:** The transaction deletes the bucket, which hides its uploads, and queues those that it has no room for (table
  `D`). A refused request changes nothing.
- **Cost:** CreateBucket of the same name is retried until the uploads are gone. Unmeasured.
- **Tests:** `tests/regression/s3/size_limits/test_delete_bucket_with_uploads.py`, `src/metadata/closed_uploads_test.cc`.
