# A disk that was replaced before a restore retired the disk in use

**Found by:** an independent tester (a model), hosts and disks.

**Symptom:** a node that the backup lacked started once with its replaced disk mounted. The current disk was then refused as
"replaced or removed".

**Cause:** every unrecorded disk counted as later than the recorded one at its path. The [fix for two
restores](later-backup-refuses-node.md) extended this to disks with another node ID.

**Fix:** once a node has registered since a recovery, an unrecorded disk from before that recovery retires nothing. It is
accepted while deletes are frozen, because its files may be needed, and afterwards only if `disk add` or `disk replace` names its
path.

**Failed attempt:** comparing with the last recovery only. The history mark on the old disk can begin another one, and so freezes
deletes again.

**Cost:** if the older disk is mounted first after a restore, the operator has to remove or replace it. Time: unmeasured.

**Tests:** `tests/regression/restore/identity/test_replaced_disk_retires_successor.py`; `src/metadata/disks_test.cc`.
