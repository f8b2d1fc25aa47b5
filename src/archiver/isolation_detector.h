#pragma once

#include "base/clock.h"
#include "dispatch/node_leases.h"
#include "topology/topology.h"

namespace stripeline {

// Detects a leader that reaches the metadata service but is cut off from the nodes.
class IsolationDetector {
 public:
  // Returns true once most of the nodes that are alive in `view_topology`, which `meta` reports,
  // have had no lease for a timeout. Call it regularly.
  bool IsIsolated(const Topology& view_topology, const NodeLeases& leases, TimePoint now);

 private:
  TimePoint next_check_time_;
  int failed_check_count_ = 0;
};

}  // namespace stripeline
