#pragma once

// Placement around nodes that fail writes although the topology has them as alive: for the first
// seconds of an outage, or for as long as only the writer cannot reach them.

#include <cstdint>
#include <set>

#include "placement/placement.h"

namespace stripeline {

struct WriteFailures {
  std::set<NodeId> own_nodes;     // Failed an earlier attempt of the write to place.
  std::set<NodeId> recent_nodes;  // Recently failed any write.
};

// As ReplicaPlacer::ChooseReplicas, and fails only if that does. As far as a placement remains, it
// avoids the failed nodes, and each rack with an own failure or several failed nodes. Only a rack
// with both is avoided at the price of a misplaced block.
absl::StatusOr<ReplicaNodes> ChooseReplicasAvoidingFailures(const Topology& topology,
                                                            const ReplicaPlacer& placer,
                                                            uint64_t seed, uint64_t length,
                                                            const WriteFailures& failures);

}  // namespace stripeline
