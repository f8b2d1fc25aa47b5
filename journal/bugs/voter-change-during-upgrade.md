# Replacing a voter during an upgrade could lose writes

**Found by:** the developer (a model) of [the first fix](voter-change-loses-writes.md), by reading.

**How it showed:** Upgraded and added voters formed a quorum of the new list, and those of the earlier release one of
the old list.

**Cause:** Voters of 0.2.0 and earlier report no list, and counted for any.

**Fix:** A voter with a new name or address has no data. An upgraded proposer leaves such voters out while one that
answers has data and no list. An upgraded voter promises an earlier release's proposal only if each member is the process
at that address of its own list. So every generation is within both lists until three voters of the old one are
upgraded. The model does not cover these rules. They missed [an added voter of an earlier release](upgrade-added-voter-of-old-release.md).

**Cost:** An empty replacement with the same name and address may also wait until the others are upgraded.

**Tests:** `test_crash_during_rolling_change_loses_no_write` in `tests/regression/metadata/restarts/test_voter_change_loses_writes.py`;
`RecoveryQuorumTest`.
