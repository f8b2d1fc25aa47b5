#include "gateway/storage/replica_chooser.h"

#include <utility>

#include "net/run_on_executor.h"
#include "placement/failure_avoidance.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kWriteFailurePeriod = 3s;
// After a pause or a partition, nodes serve requests before `meta` has their next heartbeat.
constexpr Duration kNodeReturnTimeout = 3s;
constexpr Duration kNodeReturnPollInterval = 250ms;

}  // namespace

Task<absl::StatusOr<ReplicaNodes>> ReplicaChooser::ChooseReplicas(uint64_t seed, uint64_t length,
                                                                  std::set<NodeId> failed_nodes) {
  return RunOnExecutor(cluster_.executor(),
                       ChooseOnMainLoop(seed, length, std::move(failed_nodes)));
}

void ReplicaChooser::RecordFailure(NodeId node) {
  const std::scoped_lock lock(mutex_);
  failure_times_[node] = Clock::now();
}

bool ReplicaChooser::HasRecentFailure(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = failure_times_.find(node);
  return entry != failure_times_.end() && Clock::now() - entry->second <= kWriteFailurePeriod;
}

Task<absl::StatusOr<ReplicaNodes>> ReplicaChooser::ChooseOnMainLoop(uint64_t seed, uint64_t length,
                                                                    std::set<NodeId> failed_nodes) {
  const std::vector<NodeId> recent_nodes = ListRecentlyFailedNodes();
  if (!GetPlacer().ChooseReplicas(seed, length, recent_nodes).ok()) {
    CO_RETURN_IF_ERROR(co_await WaitForEligibleNodes(seed, length));
  }
  co_return ChooseReplicasAvoidingFailures(
      cluster_.watcher().topology(), GetPlacer(), seed, length,
      {.own_nodes = std::move(failed_nodes),
       .recent_nodes = {recent_nodes.begin(), recent_nodes.end()}});
}

Task<absl::Status> ReplicaChooser::WaitForEligibleNodes(uint64_t seed, uint64_t length) {
  const TimePoint deadline = Clock::now() + kNodeReturnTimeout;
  while (true) {
    CO_RETURN_IF_ERROR(co_await cluster_.watcher().Refresh());
    const absl::Status status = GetPlacer().ChooseReplicas(seed, length).status();
    const bool is_any_node_down =
        cluster_.CountAliveNodes() < cluster_.watcher().topology().node_count();
    if (status.ok() || !is_any_node_down || Clock::now() >= deadline) co_return status;
    co_await Sleep(kNodeReturnPollInterval);
  }
}

const ReplicaPlacer& ReplicaChooser::GetPlacer() {
  const uint64_t version = cluster_.watcher().view().cluster().topology_version();
  if (!placer_ || placer_topology_version_ != version) {
    placer_.emplace(cluster_.watcher().topology(), options_);
    placer_topology_version_ = version;
  }
  return *placer_;
}

std::vector<NodeId> ReplicaChooser::ListRecentlyFailedNodes() {
  const TimePoint cutoff = Clock::now() - kWriteFailurePeriod;
  const std::scoped_lock lock(mutex_);
  absl::erase_if(failure_times_, [&](const auto& entry) { return entry.second < cutoff; });
  std::vector<NodeId> nodes;
  nodes.reserve(failure_times_.size());
  for (const auto& [node, time] : failure_times_) nodes.push_back(node);
  return nodes;
}

}  // namespace stripeline::gateway
