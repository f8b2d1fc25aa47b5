#include "placement/failure_avoidance.h"

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>
#include <vector>

namespace stripeline {
namespace {

struct RackFailures {
  RackId rack = 0;
  int own_count = 0;
  int node_count = 0;  // Own and recent.
};

// Returns the racks of the failed nodes, those with the most failures first.
std::vector<RackFailures> CountFailuresByRack(const Topology& topology,
                                              const WriteFailures& failures) {
  std::set<NodeId> nodes = failures.recent_nodes;
  nodes.insert(failures.own_nodes.begin(), failures.own_nodes.end());
  std::map<RackId, RackFailures> by_rack;
  for (const NodeId node : nodes) {
    // A recovery of the metadata can remove nodes.
    if (node >= topology.node_count()) continue;
    RackFailures& entry = by_rack[topology.rack_of(node)];
    entry.rack = topology.rack_of(node);
    entry.own_count += failures.own_nodes.contains(node) ? 1 : 0;
    ++entry.node_count;
  }
  std::vector<RackFailures> racks;
  racks.reserve(by_rack.size());
  for (const auto& [rack, entry] : by_rack) racks.push_back(entry);
  std::ranges::sort(racks, std::greater(), [](const RackFailures& entry) {
    return std::tuple(entry.own_count, entry.node_count, entry.rack);
  });
  return racks;
}

}  // namespace

absl::StatusOr<ReplicaNodes> ChooseReplicasAvoidingFailures(const Topology& topology,
                                                            const ReplicaPlacer& placer,
                                                            uint64_t seed, uint64_t length,
                                                            const WriteFailures& failures) {
  ASSIGN_OR_RETURN(ReplicaNodes replicas, placer.ChooseReplicas(seed, length));
  std::vector<NodeId> excluded;
  const auto try_exclude = [&](const auto& nodes, size_t rack_limit) {
    if (nodes.empty()) return;
    const size_t previous_count = excluded.size();
    excluded.insert(excluded.end(), nodes.begin(), nodes.end());
    const absl::StatusOr<ReplicaNodes> candidate = placer.ChooseReplicas(seed, length, excluded);
    if (candidate.ok() && CountMaxNodesInRack(topology, *candidate) <= rack_limit) {
      replicas = *candidate;
    } else {
      excluded.resize(previous_count);
    }
  };
  try_exclude(failures.recent_nodes, kReplicaCount);
  try_exclude(failures.own_nodes, kReplicaCount);
  for (const RackFailures& entry : CountFailuresByRack(topology, failures)) {
    const bool has_own_failure = entry.own_count > 0;
    const bool has_several_failures = entry.node_count > 1;
    if (!has_own_failure && !has_several_failures) continue;
    try_exclude(topology.nodes_in_rack(entry.rack), has_own_failure && has_several_failures
                                                        ? kReplicaCount
                                                        : placer.replicas_per_rack());
  }
  return replicas;
}

}  // namespace stripeline
