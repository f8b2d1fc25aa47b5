# A voter that booted late cost acknowledged writes

**Found by:** the developers (models), who documented it as a limit in [metadata-guard.md](../metadata-guard.md).

**How it showed:** a write was on voters A, B and E. After a cold start with A and B rolled back and E 15 s late, the four
resumed without it, unless a client that had seen it was running.

**Cause:** by default, four voters with data resumed after `absent_voter_timeout`.

**Fix:** `require_all_voters` is on by default, and `metadata status` names both ways to continue. No rule is safe without
an operator: the four see the same disks in that schedule as after a plain power cut with a dead voter. `models/guard.pml`
checks the rule as `REQUIRE_ALL_VOTERS`. A voter of an earlier release still proposes by the old rule until it is upgraded.

**Cost:** availability. If three or more voters are down at once and one does not return, nothing is served until an
operator starts an empty replacement or runs `force-recover` and `fsck`.

**Tests:** `test_two_damaged_disks_wait_for_the_absent_voter` without a setting, and
`test_default_cold_start_without_one_voter_needs_an_operator`. The tests of the four-voter recovery now select it by its
setting, and are otherwise unchanged.
