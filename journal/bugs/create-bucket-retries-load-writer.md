# Waiting CreateBucket calls occupied the metadata writer

**Found by:** An independent tester (a model), clients.

**Symptom:** After a DeleteBucket with 40,000 uploads, 32 concurrent CreateBucket calls got 503 after 15 s, and other PUTs took
up to 3.2 s.

**Cause:** Each retry removed up to 1,000 uploads, and its error then discarded that work.

**Fix:** CreateBucket reads only the bucket's key in the queue of deleted buckets. All 32 calls got 200 after 7 to 8 s, and
PUTs took up to 0.35 s. A first attempt, which only listed eight uploads, failed as before, probably because each scan passes
the deletion markers of the removed ones.

**Cost:** After a DeleteBucket that queued any uploads, CreateBucket waits for the collector, which starts within 1 s.

**Test:** `src/metadata/closed_uploads_test.cc`.
