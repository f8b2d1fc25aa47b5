# A PUT committed replicas on a replaced disk

**Found by:** an independent tester (a model), disks.

**Symptom:** A disk got `disk replace` during an upload. The PUT got 200 with ten live copies on it, which nothing
counted or repaired.

**Cause:** The commit ignored the disk's mode. Repair and `status` assumed that the node had reported every copy of a
retired disk.

**Fix:** `CheckCopyHolder` refuses a retired disk. Repair and `status` count its copies as lost from its retirement
until a reconcile that began afterwards has reported them (`DiskRecord.awaits_reconcile`). Scanning retired disks
forever was rejected, since each scan reads a node's whole copy index. Copies that an earlier release committed there
are reported when their node restarts for the upgrade.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/writes/test_put_commits_on_replaced_disk.py`; `src/metadata/copy_holder_test.cc`;
`src/repair/outage_table_test.cc`.
