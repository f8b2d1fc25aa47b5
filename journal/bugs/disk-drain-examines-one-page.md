# A blocked disk drain gave no cause

**Found by:** a model that read the code.

**Symptom:** `drain --disk` waited without a message if no disk could take its copies and none of them was among its node's
first 1,000.

**Cause:** The command planned moves for one page of the node's copy index.

**Fix:** It pages until it has 1,000 blocks of the target.

**Cost:** A check may read the node's whole index, so checks take at most a tenth of the time; unmeasured.

**Tests:** `tests/regression/repair/drain/test_disk_drain_examines_one_page.py`.
