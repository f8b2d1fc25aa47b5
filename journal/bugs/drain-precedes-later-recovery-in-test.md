# A test drained nodes before their marks began another recovery

**Found by:** a developer (a model), as one failure of test_paused_holder_revives_key.py.

**How it showed:** The test's setup waited in vain for three nodes to store their drain.

**Cause:** Their marks were later than the backup, so their start began another recovery. A node is not told of a drain
that precedes the latest recovery until the freeze ends.

**Fix:** Four tests with that order now stop or pause the other processes before they take the backup. Their checks and
timeouts are unchanged.

**Cost:** None.

**Tests:** Those tests.
