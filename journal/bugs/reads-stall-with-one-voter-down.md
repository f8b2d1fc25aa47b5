# Reads pause if one voter is down and two are cut off from the writer

**Found by:** an independent tester (a model), metadata.

**How it showed:** GETs stalled for about 4 s, until the next writer had committed. None failed or was stale.

**Cause:** Two of the four answers have an entry that is not acknowledged, and the absent voter may have it too, so a
read must wait for it.

**Fix:** None yet. Reading at the three lowest indexes needs five answers. Followers would have to fetch the entry from
each other.

**Cost:** None.

**Tests:** The case with a voter down of `tests/regression/metadata/partitions/test_reads_stall_on_uncommitted_entry.py`, an expected
failure.
