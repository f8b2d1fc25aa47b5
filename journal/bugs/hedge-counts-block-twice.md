# A job counted a deleted block twice

**How it showed:** `test_every_block_is_accounted_for_when_objects_are_deleted_mid_run` found 280 archived and 25 deleted blocks of 300: once
on a busy machine, and then in 16 of 16 runs on an idle one. No data was affected.

**Cause:** A block was deleted while an attempt pinned it. That attempt then got a hedge, which the metadata refused. The hedge's failure
marked the block as deleted, and the first attempt committed it all the same.

**Fix:** A failed attempt leaves the blocks of a running rival alone. A stripe also gets no further hedge after one has failed.
I expected that to cut the test's aborted attempts, but they stayed at up to 19: one refused hedge for each slow stripe with a deleted block.

**Test:** That one, in `tests/integration/test_archive_failover.py`, unchanged.
