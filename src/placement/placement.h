#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "placement/random.h"
#include "topology/topology.h"

namespace stripeline {

inline constexpr size_t kReplicaCount = 3;
using ReplicaNodes = std::array<NodeId, kReplicaCount>;

enum class PlacementPolicy : uint8_t {
  kThreeRack,  // Three racks.
  kTwoRack,    // One replica in one rack, two in another.
  kCopyset,    // Three racks; each node is in `copysets_per_node` fixed triples.
  kAnyNode,    // Three distinct nodes, racks ignored.
};

// Parses "three-rack", "two-rack", "copyset" and "any-node".
absl::StatusOr<PlacementPolicy> ParsePlacementPolicy(std::string_view name);

struct PlacementOptions {
  PlacementPolicy policy = PlacementPolicy::kThreeRack;
  int copysets_per_node = 4;
  uint64_t copyset_seed = 0;
};

// Chooses nodes for replicas, in proportion to NodeSpec::placement_weight, among the nodes for
// which Topology::CanStore() holds at the time of the call.
//
// A result depends only on the seed and on the nodes' names, racks, weights and states, not on the
// order in which nodes were added. A call takes O(log nodes) unless most nodes are ineligible.
//
// `topology` must outlive the placer. Create a new placer after adding nodes. Thread-compatible.
class ReplicaPlacer {
 public:
  ReplicaPlacer(const Topology& topology, const PlacementOptions& options);

  // Returns three distinct nodes outside `excluded` for a block of `length` bytes. If the eligible
  // nodes cannot satisfy the policy, spreads over as many racks as it can. Returns
  // ResourceExhausted if fewer than three nodes are eligible.
  absl::StatusOr<ReplicaNodes> ChooseReplicas(uint64_t seed, uint64_t length,
                                              std::span<const NodeId> excluded = {}) const;

  // Returns one more node for a block that has replicas on `holders`, keeping the policy's rack
  // spread where possible. Returns ResourceExhausted if no node is eligible.
  absl::StatusOr<NodeId> ChooseReplacement(uint64_t seed, uint64_t length,
                                           std::span<const NodeId> holders,
                                           std::span<const NodeId> excluded = {}) const;

 private:
  struct Request {
    SeededRandom random;
    uint64_t length = 0;
    std::span<const NodeId> excluded;
  };

  // Nodes in name order with their cumulative weights.
  struct WeightedNodes {
    std::vector<NodeId> nodes;
    std::vector<double> cumulative_weights;
  };

  void BuildCopysets();
  bool IsEligible(const Request& request, NodeId node) const;
  const ReplicaNodes* DrawCopyset(Request& request) const;
  NodeId DrawNextNode(Request& request, std::span<const NodeId> holders) const;
  NodeId DrawNode(Request& request, const WeightedNodes& candidates,
                  std::span<const NodeId> holders, bool require_new_rack) const;
  absl::Status MakeExhaustedError(const Request& request) const;

  const Topology* topology_;
  PlacementOptions options_;
  WeightedNodes all_nodes_;
  std::vector<WeightedNodes> rack_nodes_;
  std::vector<ReplicaNodes> copysets_;
  std::vector<double> copyset_cumulative_weights_;
};

}  // namespace stripeline
