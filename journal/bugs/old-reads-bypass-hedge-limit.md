# Reads that queue for 15 s on a gateway's link all start to decode (open)

**Found by:** an independent tester (a model), late fixes.

**How it showed:** With 128 clients on a link of 50 Mbit/s, 9 and 17 GETs of archived objects timed out. With c8b6090
all succeeded, and before it 121 got 503.

**Cause:** Probably [the fix for slow holders](slow-holder-exhausts-hedge-permits.md), after which a read that is 15 s
old needs no hedge permit. This was not isolated.

**Fix:** Open; it was found too late for an attempt. That fix stays, because one slow holder could otherwise block every
read of its blocks.

**Cost:** None.

**Tests:** tests/regression/s3/reads/test_old_reads_bypass_hedge_limit.py, an expected failure.
