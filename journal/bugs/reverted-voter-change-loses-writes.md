# A voter change that was reverted during an upgrade formed two quorums

**Found by:** an independent tester (a model), voters.

**How it showed:** A voter was replaced while one kept voter ran 0.2.0. The change was reverted with the removed voter's
old directory, while one voter was cut off. Two writers then served, and 251 of 329 acknowledged PUTs were lost.

**Cause:** An unreleased rule let the empty voter join once three voters with data reported one list. Both lists then
had five voters with data, and the voter of 0.2.0 promised to either.

**Fix:** The rule is removed: no empty voter joins while a voter with data reports no list.

**Cost:** An empty voter waits for the upgrade of the others.

**Tests:** RecoveryQuorumTest.RefusesProposalOfEmptyVoterWhileOneWithDataReportsNoSet, and the strict expected failure
`test_empty_old_voter_rejoins_three_upgraded_voters`, which passes under that rule.
