# Compaction dropped appends that a restore had lost

**Found by:** an independent tester (a model), deletes. It was a regression of
[the fix for repeated appends](k20-repeated-append-outlives-delete.md).

**Symptom:** after a restore and one PUT through a running gateway, a block that had grown since the backup was compacted at
`max_deleted_age`, although nothing was deleted. A restore of a newer backup then had broken objects.

**Cause:** only the expiry of a block added the quarantine to the time of its hole. A refused or abandoned append did not.

**Fix:** `MarkUncommittedTail` adds it for every caller. A gateway's clean close after a voter's restart now marks the block too,
because lost appends would otherwise stay without limit.

**Cost:** with `max_deleted_age`, each block that is open during a voter's restart is rewritten once, and a failed append to it
stays longer by the quarantine; unmeasured.

**Test:** the case `open-block` of `tests/regression/restore/quarantine/test_running_gateway_skips_quarantine.py`;
`src/metadata/uncommitted_tail_test.cc`.
