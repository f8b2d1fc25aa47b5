# Replacing a voter in the topology lost writes

**Found by:** an independent tester (a model), operator's tools.

**How it showed:** NoSuchKey for 10 of 10 acknowledged PUTs, after one or two voters were replaced and kept running.

**Cause:** Each process counted its quorum over the voters of its own file, so two disjoint quorums served.

**Fix:** A voter reports the names and addresses of its five, and counts only those that report the same. A new
configuration takes a restart, which ends a voter's verified state, so a new set starts only as after a cold start.
Voters of earlier releases report no set; see [the change during an upgrade](voter-change-during-upgrade.md).

**Cost:** Such a change pauses service from the old set's loss of its quorum until all five run the new file;
unmeasured. A replacement with the same name and address pauses nothing more than a rejoin.

**Tests:** `tests/regression/metadata/restarts/test_voter_change_loses_writes.py`; `RecoveryQuorumTest`; `BUG_MIX_VOTER_SETS` and
`REPLACED_VOTERS` in `models/guard.pml`.
