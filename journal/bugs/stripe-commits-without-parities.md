# A stripe committed without three of its parities

**Found by:** an independent tester (a model), disks.

**Symptom:** The disks of three finished parities went absent and returned old under running nodes. The stripe
committed, its spares were deleted, and `status` said `Redundancy full`.

**Cause:** Commits compared the node's incarnation, which reopening a disk does not change.

**Fix:** Each disk has a generation. The node has `meta` record a higher one before it opens the disk, and each report
on a copy states the generation that made it. `CheckCopyHolder` (`metadata/copy_holder.h`) refuses an earlier one in
every commit. A new incarnation for each reopening was rejected: one flapping disk would interrupt its node's other
disks. A node also reopens a disk whose directory was exchanged too quickly to be seen absent, by its device and inode.

**Cost:** Two bytes for each reported copy, and one `stat` a second for each disk; speed is unmeasured. Gateways and
archivers of earlier releases do not relay the generation, so their commits lack this check until they are upgraded.

**Tests:** `tests/regression/archival/jobs/test_stripe_commits_without_parities.py`; `src/metadata/copy_holder_test.cc`.
