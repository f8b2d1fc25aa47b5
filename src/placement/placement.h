#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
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
  // Keeps a replica of each block outside the slow racks, and two if their weight allows it. A slow
  // rack's uplink is much slower than that of the median replica. Each still receives its weight.
  bool is_link_aware = false;
  // Racks that the configuration declares. The topology lacks those whose nodes never registered.
  std::vector<std::string> declared_rack_names;
};

// Returns how many replicas of a block one rack holds under the policy. A block with more is
// *misplaced*, and repair moves a replica. A cluster of one or two racks has a higher limit. A rack
// whose nodes are all drained or draining is no part of the cluster; one that is down or full is.
size_t GetReplicasPerRack(const Topology& topology, const PlacementOptions& options);

// Returns how many of `nodes` are in `rack`.
size_t CountNodesInRack(const Topology& topology, std::span<const NodeId> nodes, RackId rack);

// Returns the largest number of `nodes` in one rack.
size_t CountMaxNodesInRack(const Topology& topology, std::span<const NodeId> nodes);

// Returns whether nodes should hold bytes in proportion to their capacities, because the operator
// has not given them different placement weights above zero.
bool HasUniformWeights(const Topology& topology);

// Chooses nodes for replicas, in proportion to their capacities or else NodeSpec::placement_weight,
// among the nodes for which Topology::CanStore() holds at the time of the call.
//
// A result depends only on the seed and on the nodes' names, racks, weights and states, not on the
// order in which nodes were added. A call takes O(log nodes) unless most nodes are ineligible.
//
// `topology` must outlive the placer. Create a new placer after adding nodes. Thread-compatible.
class ReplicaPlacer {
 public:
  ReplicaPlacer(const Topology& topology, const PlacementOptions& options);

  // Returns three distinct nodes outside `excluded` for a block of `length` bytes. If only two
  // racks have eligible nodes, uses those. Returns ResourceExhausted if there are too few eligible
  // nodes, or if they are all in one rack and the policy does not allow that.
  absl::StatusOr<ReplicaNodes> ChooseReplicas(uint64_t seed, uint64_t length,
                                              std::span<const NodeId> excluded = {}) const;

  // Returns one more node for a block that has replicas on `holders`, under the same rules, but
  // outside the slow racks if possible.
  absl::StatusOr<NodeId> ChooseReplacement(uint64_t seed, uint64_t length,
                                           std::span<const NodeId> holders,
                                           std::span<const NodeId> excluded = {}) const;

  // See GetReplicasPerRack().
  size_t replicas_per_rack() const { return GetReplicasPerRack(*topology_, options_); }
  // The limit that holds even when no other rack has an eligible node.
  size_t max_replicas_per_rack() const { return std::max(replicas_per_rack(), kReplicaCount - 1); }

 private:
  struct Request {
    SeededRandom random;
    uint64_t length = 0;
    std::span<const NodeId> excluded;
    bool ignores_states = false;
  };

  // Nodes in name order with their cumulative weights.
  struct WeightedNodes {
    std::vector<NodeId> nodes;
    std::vector<double> cumulative_weights;
  };

  void FindSlowRacks();
  void BuildCopysets();
  void CalibrateSlowRacks();
  // Returns the factor of at most 1 by which the node's capacity lowers its weight.
  double GetCapacityFactor(NodeId node) const;
  size_t CountSlowNodes(std::span<const NodeId> nodes) const;
  // As ChooseReplicas(), without regard to link rates. The last node is kNoNode on failure.
  ReplicaNodes DrawReplicas(Request& request) const;
  bool IsEligible(const Request& request, NodeId node) const;
  const ReplicaNodes* DrawCopyset(Request& request) const;
  NodeId DrawNextNode(Request& request, std::span<const NodeId> holders) const;
  NodeId DrawNode(Request& request, const WeightedNodes& candidates,
                  std::span<const NodeId> holders, size_t rack_limit) const;
  absl::Status MakeExhaustedError(const Request& request) const;

  const Topology* topology_;
  PlacementOptions options_;
  WeightedNodes all_nodes_;
  std::vector<WeightedNodes> rack_nodes_;
  std::vector<bool> is_slow_rack_;
  WeightedNodes slow_nodes_;
  WeightedNodes fast_nodes_;
  bool follows_capacities_;
  size_t max_slow_count_ = kReplicaCount - 1;  // Of a block's replicas.
  // For each replica that a block loses in slow racks, one that has none there gains one.
  double slow_gain_probability_ = 0;
  std::vector<ReplicaNodes> copysets_;
  std::vector<double> copyset_cumulative_weights_;
};

}  // namespace stripeline
