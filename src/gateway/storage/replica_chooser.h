#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "gateway/storage/cluster_monitor.h"
#include "placement/placement.h"

namespace stripeline::gateway {

// Places the new blocks of a gateway process, and avoids nodes on which any of its writes has
// recently failed. Thread-safe.
class ReplicaChooser {
 public:
  ReplicaChooser(ClusterMonitor& cluster, PlacementOptions options)
      : cluster_(cluster), options_(std::move(options)) {}

  // `failed_nodes` have failed earlier attempts of this write; see placement/failure_avoidance.h.
  Task<absl::StatusOr<ReplicaNodes>> ChooseReplicas(uint64_t seed, uint64_t length,
                                                    std::set<NodeId> failed_nodes);

  void RecordFailure(NodeId node);
  bool HasRecentFailure(NodeId node) const;

 private:
  // These run on the main event loop.
  Task<absl::StatusOr<ReplicaNodes>> ChooseOnMainLoop(uint64_t seed, uint64_t length,
                                                      std::set<NodeId> failed_nodes);
  Task<absl::Status> WaitForEligibleNodes(uint64_t seed, uint64_t length);
  const ReplicaPlacer& GetPlacer();

  std::vector<NodeId> ListRecentlyFailedNodes();

  ClusterMonitor& cluster_;
  const PlacementOptions options_;
  std::optional<ReplicaPlacer> placer_;
  uint64_t placer_topology_version_ = 0;
  mutable std::mutex mutex_;  // Guards `failure_times_`.
  absl::flat_hash_map<NodeId, TimePoint> failure_times_;
};

}  // namespace stripeline::gateway
