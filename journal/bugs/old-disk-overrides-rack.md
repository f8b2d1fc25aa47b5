# A rolled-back disk overrode a later recorded rack

**Found by:** an independent tester (a model), hosts and disks.

**Symptom:** after three restores, a node on an old snapshot of its disk exited with "holds blocks in rack r0", although its
record and its configuration named r1.

**Cause:** the [fix for two restores](later-backup-refuses-node.md) preferred the rack on any disk from another recovery, even
from an ancestor of the record's.

**Fix:** if the disk has the smaller incarnation, the recorded rack is acceptable again.

**Cost:** the metadata does not list its earlier recoveries, so in that case either rack is accepted while deletes are frozen, and
the configuration decides. Time: unmeasured.

**Tests:** `tests/regression/restore/identity/test_old_disk_overrides_rack.py`.
