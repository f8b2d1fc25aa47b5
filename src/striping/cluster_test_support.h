#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/units.h"
#include "placement/placement.h"
#include "striping/block.h"
#include "topology/topology.h"

// Clusters and blocks for the tests of stripe policies and planners.
namespace stripeline::test_cluster {

inline constexpr uint32_t kBlockLength = 512 * kKiB;
inline constexpr RackId kFirstSlowRack = 16;

inline RackGroup MakeRacks(int count, int nodes_per_rack, double node_mbit_s,
                           double uplink_mbit_s) {
  return {.count = count,
          .nodes_per_rack = nodes_per_rack,
          .node_rate = node_mbit_s * kBytesPerMegabit,
          .uplink_rate = uplink_mbit_s * kBytesPerMegabit};
}

// Sixteen fast racks, then four with a tenth of the uplink rate. Node n is in rack n / 5.
inline Topology MakeUnevenTopology() {
  return BuildTopology({MakeRacks(kFirstSlowRack, 5, 1000, 50), MakeRacks(4, 5, 40, 5)}).value();
}

inline std::vector<Block> PlaceBlocks(const Topology& topology, PlacementPolicy policy,
                                      size_t count, uint64_t seed = 1) {
  const ReplicaPlacer placer(topology, {.policy = policy});
  SeededRandom random(seed);
  std::vector<Block> blocks(count);
  for (Block& block : blocks) {
    block = {.length = kBlockLength,
             .holders = placer.ChooseReplicas(random.DrawBits(), 0).value()};
  }
  return blocks;
}

}  // namespace stripeline::test_cluster
