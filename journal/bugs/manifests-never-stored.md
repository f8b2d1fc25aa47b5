# Archivers that were upgraded first stored no manifests

**Found by:** an independent tester (a model), upgrades.

**How it showed:** With the archivers and nodes upgraded before the metas, `status` kept its `Upgrade` line.

**Cause:** They kept the node records of the old writer, which list no disks, so no node seemed to await manifests.

**Fix:** A cluster view adds the implicit disk to such a record.

**Cost:** None.

**Tests:** `tests/regression/operations/upgrade/test_upgrade_archivers_before_metas.py`.
