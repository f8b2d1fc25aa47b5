# A PUT failed when its nodes were switched off for maintenance

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** The three holders of its block entered maintenance and stopped 8 s later; the PUT got 503.

**Cause:** Such a block was [rewritten only at the commit](maintenance-fails-put-in-flight.md).

**Fix:** An open write rewrites it at once.

**Cost:** None.

**Tests:** `test_block_is_rewritten[True]`.
