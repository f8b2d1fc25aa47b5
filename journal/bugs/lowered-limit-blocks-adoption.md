# A stripe did not take back its intact pieces

**Found by:** an independent tester (a model), repair.

**How it showed:** After the rack limit went from 4 to 2, six pieces were briefly absent. The stripe stayed at eight
live pieces.

**Cause:** The limit for a stripe follows its live pieces, so it fell as they were reported.

**Fix:** While a stripe cannot be decoded, it adopts a verified piece under the highest limit.

**Cost:** Such a stripe can keep more pieces in a rack than the setting allows; `fsck` lists it.

**Tests:** `tests/regression/repair/rebuild/test_lowered_limit_blocks_adoption.py`.
