# One voter's gap spread to another, and piece files were deleted

**Found by:** an independent tester (a model), recovery.

**How it showed:** A voter with a damaged `MANIFEST` became the writer and listed completed uploads as incomplete.
Aborting them deleted 18 piece files, and an empty voter copied the gap.

**Cause:** That of [manifest-tail-gap.md](manifest-tail-gap.md). A checkpoint was only checked for block checksums,
cluster ID and position.

**Fix:** The voter no longer starts. The sender and the receiver of a checkpoint both apply `CheckRecovery` to it.

A gap that an earlier release has recovered past, and whose log it has trimmed, leaves no local evidence. `StateComparison`
therefore compares each such database once with three voters, by a digest of the whole state at a generation's first entry.
It runs in the background and the replica serves meanwhile: the first upgraded voters have nobody to compare with, and a
rolling upgrade must serve throughout. It reads all tables twice for each generation until every replica is verified.
Test: `test_voter_of_an_earlier_release_with_another_state_stops`.

**Cost:** The sender reads the retained log once for each checkpoint. Unmeasured.

**Tests:** `AGapThatAnEarlierReleaseRecoveredPastIsRefused`; `tests/regression/metadata/corruption/test_gap_spreads_and_deletes_files.py`.
