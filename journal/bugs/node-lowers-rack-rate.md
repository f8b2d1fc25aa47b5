# One node's certificate set every rack's uplink

**Found by:** an independent tester (a model), access.

**Symptom:** An empty node registered in each rack with an uplink of 1 B/s, which stalled archival.

**Cause:** Each registration overwrote its rack's record.

**Fix:** The record changes only if most of the rack's active nodes declare the new rates. The metas' configuration
cannot decide, since racks are added without restarting them. Rack records are bounded by four for each node, and a rack
without nodes no longer counts for placement.

**Cost:** A changed uplink needs a restart of most of the rack's nodes. A registration that differs from its rack reads
all node records; unmeasured.

**Tests:** `tests/regression/node/privileges/test_node_lowers_rack_rate.py`; `src/metadata/node_declarations_test.cc`.
