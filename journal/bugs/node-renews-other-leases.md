# One node's certificate took every node's lease

**Found by:** an independent tester (a model), access.

**Symptom:** One `RenewLease` with a huge incarnation for each node ID stopped archival and repair until the leader
changed.

**Cause:** The lease service ignored the caller's certificate.

**Fix:** The leader grants a lease only for the node ID and incarnation that `meta` has for the certificate's name. The
receiver of a flow had the same gap, and now checks the sender's name.

**Cost:** One metadata query for each node, incarnation and leader, and the sender's name in each task's incoming flows;
unmeasured.

**Tests:** `tests/regression/node/privileges/test_node_renews_other_leases.py`; `src/node/task_service_test.cc`.
