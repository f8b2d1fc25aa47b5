# Guards were off just after a metadata failover

**Found by:** An independent tester (a model), disks.

**How it showed:** With two nodes dead, the maintenance of the last holder and `disk replace` of a serving disk were
accepted during a failover.

**Cause:** A new writer has no heartbeats. The view presumed dead nodes alive, and the disk guard presumed serving disks
dead. The guard against a clone of a running node had the same gap.

**Fix:** `IsLivenessKnown` names the third state. `maintenance start` waits until it holds for every node; the
retirement of a disk and the registration with older disks return Unavailable until then, which clients retry.

**Cost:** These wait up to 3 s after a failover.

**Tests:** src/metadata/maintenance_test.cc, `OlderDisksDoNotDisplaceANodeThatMayBeAlive`,
tests/regression/repair/maintenance/test_guards_off_after_writer_change.py.
