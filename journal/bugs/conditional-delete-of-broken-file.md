# A replaced file that could not be examined was never deleted

**Found by:** a developer (a model), as a failure of test_repair.py in one of eight runs of the suite.

**How it showed:** A replica whose `stat` failed was repaired, but its file stayed.

**Cause:** The block was open, so the delete was [conditional](deleted-block-drops-lost-appends.md), and the node could
not read the file's length.

**Fix:** A file whose entry is corrupt is deleted. The first version also did that after an I/O error, and
[lost data](io-error-skips-quarantine.md).

**Cost:** None.

**Tests:** tests/regression/space/deletion/test_conditional_delete_of_broken_file.py.
