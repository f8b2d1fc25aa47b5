# A node that was upgraded before the metas never confirmed a PUT's files

**Found by:** an independent tester (a model), upgrade fixes.

**How it showed:** A PUT through 0.1.0 that spanned the upgrade of a node and then of the metas got 503 with every node
healthy.

**Cause:** The writer of 0.1.0 did not record the lengths that the node's reconcile reported.

**Fix:** A node reconciles again once its writer is upgraded.

**Cost:** One more reconcile for such a node.

**Tests:** `test_put_after_early_node_upgrade` in tests/regression/operations/upgrade/test_upgrade_fails_puts.py.
