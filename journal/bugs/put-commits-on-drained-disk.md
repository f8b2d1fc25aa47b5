# A PUT committed onto drained disks

**Found by:** an independent tester (a model), disks.

**Symptom:** Disks became `drained` while their nodes restarted during an upload. The PUT committed onto them, and `disk
remove` lost the object.

**Cause:** The commits of writes and appends ignored the disk's mode, and `meta` took the archiver's word that a disk
was empty.

**Fix:** `CheckCopyHolder` refuses a drained disk, and the gateway [rewrites the blocks](put-fails-on-node-restart.md).
`meta` refuses to call a disk drained, or to remove a serving one, while a block has a copy on it. Where an earlier
release has left such copies, the node's reconcile resumes the drain.

**Cost:** The end of a drain and `disk remove` each scan the node's copy index in one transaction; unmeasured.

**Tests:** `tests/regression/s3/writes/test_put_commits_on_drained_disk.py`; `src/metadata/copy_holder_test.cc`.
