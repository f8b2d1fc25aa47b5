#pragma once

#include <algorithm>

#include "placement/placement.h"
#include "topology/topology.h"

namespace stripeline {

// Archival avoids a disk that is this many times slower than the others.
inline constexpr double kMinAvoidedDiskSlowdown = 3;

// Returns whether archival should skip the replica on a slow disk of `slow_node`. It should not if
// all of `other_holders` are behind much slower links, which cost more than the disk.
inline bool CanAvoidSlowReplica(const Topology& topology, NodeId slow_node, const ReplicaNodes& other_holders) {
  return std::ranges::any_of(other_holders, [&](NodeId node) {
    return node != kNoNode && node != slow_node &&
           topology.GetReadRate(node) * kMinAvoidedDiskSlowdown >= topology.GetReadRate(slow_node);
  });
}

}  // namespace stripeline
