# Concurrent part copies from a large object were appended many times

**Found by:** An independent tester (a model), clients.

**Symptom:** With 256 clients and a source record above 512 KiB, each payload was appended 66 times, and 103 of 722 copies
failed.

**Cause:** Each write's source check counted the source's record against the budget of the group commit, which deferred the
other writes. The gateway appended all of them again, in no fair order.

**Fix:** A transaction hashes each source once, until it changes that object, and counts a sixteenth of its size. For every
other cause of deferral, such as overwrites of large objects, the gateway repeats at most 16 deferred writes at a time, and
those deferred twice one at a time, in order. The tester's case now has 1.0 appends for each of 7,289 copies.

**Cost:** A group commit may hash 8 MiB of records instead of 512 KiB. Time is unmeasured.

**Test:** `tests/regression/s3/size_limits/test_large_source_part_copies_starve.py` and `src/metadata/request_bounds_test.cc`.
