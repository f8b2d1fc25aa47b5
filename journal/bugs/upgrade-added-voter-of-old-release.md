# An added voter of an earlier release formed a second quorum (partly open)

**Found by:** an independent tester (a model), upgrades.

**How it showed:** NoSuchKey for 10 of 10 acknowledged PUTs, after voters were replaced by ones that ran 0.2.0.

**Cause:** An upgraded voter promised any proposal of an earlier release whose members were in its own list. The added
voter proposed the new list, and counted voters that still had the old one.

**Fix:** An upgraded voter applies to such a proposal the rule of its own: no empty voter while one with data reports
no list. That holds [until three voters with data report the same one](refused-old-voter-pauses-writes.md).

**Open:** If the added voter and three kept ones run an earlier release, they start a generation without asking an
upgraded voter. Afterwards the added voter has data, and nothing that those releases report tells the state from an
ordinary rolling upgrade, which has to serve. So no fix was tried.

**Cost:** An empty voter of an earlier release keeps proposing, which takes that release's other voters out of their
generation. Beside two of 0.2.0 and two upgraded ones, PUTs timed out for about 6 s of 25 s in one run.

**Tests:** `RecoveryQuorumTest`; `test_crash_during_rolling_change_loses_no_write` in
`tests/regression/metadata/restarts/test_voter_change_loses_writes.py`, whose last case is the expected failure.
