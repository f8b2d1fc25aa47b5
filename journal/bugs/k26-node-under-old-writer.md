# Upgraded nodes served nothing under a writer of 0.1.0

**Found by:** It was a documented limit of 0.2.0.

**How it showed:** A node that restarted before the metas opened no disk.

**Cause:** It waited for decisions on its disks, which that writer does not send.

**Fix:** The node also sends its identity in the fields that the writer checks, and takes an accepted registration as
the decision for its disk of 0.1.0.

**Cost:** Its other disks wait for an upgraded writer.

**Tests:** `tests/regression/operations/upgrade/test_upgrade_node_before_metas.py`.
