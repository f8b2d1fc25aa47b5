# A repeated append outlived `max_deleted_age`

**Found by:** the developers (models), who had it as a limit in the manual.

**Symptom:** an append that failed on one replica stayed at the end of the other two files, also after its object was deleted.

**Cause:** those bytes lie beyond the length of their block, so they were no hole.

**Fix:** a block counts as having a hole once an append to it has failed or was refused, or if it grows old without its gateway
closing it. Compaction then rewrites it or its stripe at `max_deleted_age`. Truncating the files was rejected: it would rewrite
the last chunk of all three replicas in place.

**Cost:** one more key written per packed block. With `max_deleted_age`, such blocks and their stripes are rewritten once;
unmeasured.

**Test:** `tests/regression/space/compaction/test_repeated_append_outlives_delete.py`; `src/metadata/uncommitted_tail_test.cc`.
