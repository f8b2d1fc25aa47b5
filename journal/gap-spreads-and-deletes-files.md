# One voter's gap spread to another, and piece files were deleted

**Found by:** an independent tester (a model), recovery.

**How it showed:** A voter with a damaged `MANIFEST` became the writer and listed completed uploads as incomplete.
Aborting them deleted 18 piece files, and an empty voter copied the gap.

**Cause:** That of [manifest-tail-gap.md](manifest-tail-gap.md). A checkpoint was only checked for block checksums,
cluster ID and position.

**Fix:** The voter no longer starts. The sender and the receiver of a checkpoint both apply `CheckRecovery` to it.

**Cost:** The sender reads the retained log once for each checkpoint. Unmeasured.

**Tests:** `AGapThatAnEarlierReleaseRecoveredPastIsRefused`; `tests/regression/test_gap_spreads_and_deletes_files.py`.
