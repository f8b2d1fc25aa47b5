# GETs of an unreadable object disabled read-ahead

**Found by** an independent tester (a model), attacking [the fix for a saturated link](saturated-gateway-link-fails-reads.md).
It was never released.

**How it showed.** While three GETs waited for an object whose holders were down, other downloads requested one slice at a time.

**Cause.** A slice kept its read-ahead permit until its 15 s timeout, although no byte was in flight.

**Fix.** The slice's read owns the permit, and releases it after 1 s if its sources have failed or are silent. Slices whose only
sources send slowly still hold theirs. The cost is unmeasured.

**Test.** `tests/regression/s3/reads/test_unreadable_object_disables_read_ahead.py`.
