# One node's registration kept gateways from starting

**Found by:** an independent tester (a model), access.

**Symptom:** After a registration with `placement_weight = -1`, every role rejected the cluster view.

**Cause:** `meta` did not check the weight, and `BuildTopology` failed on it.

**Fix:** `meta` checks every number of a declaration and bounds its size and that of each disk's fields. A stored
invalid weight counts as 0. Heartbeats reach the same view, so their sizes and numbers are bounded too; they are
corrected, since a refusal would take the node out of service.

**Cost:** One more copy of each heartbeat; unmeasured.

**Tests:** `tests/regression/node/privileges/test_node_registration_stops_gateways.py`; `src/metadata/node_declarations_test.cc`;
`src/client/cluster_topology_test.cc`; `src/meta/node_health_test.cc`.
