# fsck called a healthy object broken

**Found by:** an independent tester (a model), history.

**Symptom:** 33 of 150 runs reported `broken_object` under plain overwrites.

**Cause:** a finding was confirmed by block ID, and the new version lay in the same packed block.

**Fix:** the confirmation compares the offset too. Two more races were found by reading. Records were compared
with a cluster view from the start of the check, so copies on nodes that had started since counted as lost;
the view is now fetched for each node and page. A file that was deleted and purged between the second listing
and the query counted as an orphan; the listing now follows the query.

**Cost:** two or three fetches of the cluster view for each node, shared among 64 nodes, and one for each page
of records; unmeasured.

**Test:** `tests/regression/repair/checks/test_fsck_false_broken_object.py`; `src/maintenance/fsck_records_test.cc`. The
race of the orphan has no test.
