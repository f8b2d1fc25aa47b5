# Reads in flight were answered from an empty replacement cluster

**Found by:** an independent tester (a model), restore fixes.

**How it showed:** With 32 clients reading while five replacement voters started, 3 to 8 requests got 404 or an empty
list of buckets.

**Cause:** [The check](replaced-voters-serve-empty-cluster.md) was skipped while there was no writer, and those queries
waited for one.

**Fix:** `meta` checks again before it answers.

**Cost:** None.

**Tests:** tests/regression/restore/service/test_pending_reads_pass_gateway_gate.py.
