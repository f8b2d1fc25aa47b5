# An upload without a length exceeded its documented limit

**Found by:** An independent tester (a model), as a lead.

**Symptom:** A chunked PUT of 4,200 MiB was accepted, although the manual gives 4 GiB.

**Cause:** The limit assumed blocks of half of `max_block_size`.

**Fix:** It assumes 1 MiB, the smallest block of such a write, so it does not depend on how the blocks grow.

**Cost:** Uploads of 4 to 5 GiB must declare their length.

**Tests:** `src/gateway/storage/object_writer_test.cc`.
