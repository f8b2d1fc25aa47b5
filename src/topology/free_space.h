#pragma once

#include <algorithm>
#include <cstdint>

#include "topology/topology.h"

namespace stripeline {

// Returns the free bytes of the nodes that take new copies, or kUnlimitedBytes.
inline uint64_t SumFreeBytes(const Topology& topology) {
  uint64_t total_bytes = 0;
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    if (!topology.CanStore(node, /*bytes=*/1)) continue;
    total_bytes += std::min(topology.node_state(node).free_bytes, kUnlimitedBytes - total_bytes);
  }
  return total_bytes;
}

}  // namespace stripeline
