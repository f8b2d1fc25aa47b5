#include "client/cluster_view.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "client/meta_listings.h"
#include "metadata/disk_state.h"
#include "metadata/node_declarations.h"
#include "metadata/reader.h"
#include "metadata/recovery.h"

namespace stripeline {
namespace {

// On a large cluster, the loads of healthy disks are fetched less often than the rest of the view.
constexpr double kDiskLoadsPerSecond = 10'000;

uint64_t GetMaxCopyBytes(const proto::NodeRecord& node, const proto::NodeLoad& load) {
  if (load.disks().empty()) return load.free_bytes();
  uint64_t max_bytes = 0;
  uint64_t disk_count = 0;
  for (int index = 0; index < load.disks_size(); ++index) {
    const proto::DiskLoad& disk = load.disks(index);
    if (GetDiskMode(node, index) == proto::DISK_ACTIVE &&
        (disk.state() == proto::DISK_SERVING || disk.state() == proto::DISK_OPENING)) {
      max_bytes = std::max(max_bytes, disk.free_bytes());
      ++disk_count;
    }
  }
  // The disks' figures may be older than the node's, and one disk has at least the mean.
  return disk_count == 0 ? 0 : std::max(max_bytes, load.free_bytes() / disk_count);
}

void SetNodeStates(const proto::ClusterView& view, Topology& topology) {
  for (const proto::NodeRecord& node : view.nodes()) {
    const proto::NodeStatus& status = view.statuses(static_cast<int>(node.node_id()));
    NodeState state{.alive = status.alive() && node.reconciled(),
                    .draining = node.mode() != proto::NODE_ACTIVE};
    state.in_maintenance = !state.draining && status.maintenance_remaining_ms() > 0;
    state.draining |= state.in_maintenance;
    for (int index = 0; index < node.disks_size(); ++index) {
      state.unavailable_disks[index] =
          node.disks(index).mode() == proto::DISK_RETIRED || !ServesReads(status.load(), index);
    }
    if (status.reported()) {
      state.free_bytes = status.load().free_bytes();
      state.max_copy_bytes = GetMaxCopyBytes(node, status.load());
      state.capacity_bytes = status.load().capacity_bytes() != 0
                                 ? status.load().capacity_bytes()
                                 : status.load().free_bytes() + status.load().used_bytes();
    }
    topology.SetNodeState(node.node_id(), state);
  }
}

// A new writer presumes every node alive until it has had time to hear from it. What the previous
// writer knew is a better estimate.
void KeepUnreportedStatuses(const proto::ClusterView& previous, proto::ClusterView& update) {
  for (int index = 0; index < std::min(previous.statuses_size(), update.statuses_size()); ++index) {
    proto::NodeStatus& status = *update.mutable_statuses(index);
    if (!status.reported() && status.alive()) {
      const uint64_t maintenance_remaining_ms = status.maintenance_remaining_ms();
      status = previous.statuses(index);
      status.set_maintenance_remaining_ms(maintenance_remaining_ms);
    }
  }
}

// The disks that `update` leaves out are healthy, and keep their previous figures. Returns the
// number of disks.
size_t KeepOmittedDisks(proto::ClusterView& previous, proto::ClusterView& update) {
  size_t disk_count = 0;
  for (int index = 0; index < update.statuses_size(); ++index) {
    proto::NodeLoad& load = *update.mutable_statuses(index)->mutable_load();
    if (load.disks().empty() && index < previous.statuses_size() &&
        std::ranges::all_of(previous.statuses(index).load().disks(), IsHealthy) &&
        update.cluster().topology_version() == previous.cluster().topology_version()) {
      load.mutable_disks()->Swap(previous.mutable_statuses(index)->mutable_load()->mutable_disks());
    }
    disk_count += load.disks_size();
  }
  return disk_count;
}

}  // namespace

absl::StatusOr<Topology> BuildTopology(const proto::ClusterView& view) {
  if (view.nodes_size() != view.statuses_size()) {
    return absl::InternalError(absl::StrCat("the cluster view has ", view.nodes_size(),
                                            " nodes and ", view.statuses_size(), " statuses"));
  }
  Topology topology;
  for (const proto::RackRecord& rack : view.racks()) {
    RETURN_IF_ERROR(topology
                        .AddRack({.name = rack.name(),
                                  .uplink_rate = rack.uplink_bytes_per_second(),
                                  .link_share = rack.link_share()})
                        .status());
  }
  for (const proto::NodeRecord& node : view.nodes()) {
    // Earlier releases stored any weight.
    const double weight = node.declaration().placement_weight();
    RETURN_IF_ERROR(
        topology
            .AddNode({.name = node.declaration().name(),
                      .rack = node.rack_id(),
                      .link_rate = node.declaration().link_bytes_per_second(),
                      .placement_weight = metadata::IsValidPlacementWeight(weight) ? weight : 0})
            .status());
  }
  SetNodeStates(view, topology);
  return topology;
}

Address GetNodeAddress(const proto::NodeRecord& node) {
  return {.host = node.declaration().host(),
          .port = static_cast<uint16_t>(node.declaration().port()),
          .name = node.declaration().name()};
}

void ClusterViewWatcher::Start() { Spawn(executor_, PollForever()); }

Task<absl::Status> ClusterViewWatcher::Refresh(Duration timeout) {
  const TimePoint call_time = Clock::now();
  const Semaphore::Permit permit = co_await refresh_lock_.Acquire();
  // Concurrent callers share a poll that started after their calls.
  if (last_request_time_ > call_time) co_return absl::OkStatus();
  const TimePoint request_time = Clock::now();
  proto::GetClusterViewRequest request;
  request.set_known_topology_version(view_.cluster().topology_version());
  request.set_omit_serving_disks(request_time < next_disk_loads_time_);
  CO_ASSIGN_OR_RETURN(
      proto::ClusterView update,
      co_await FetchClusterView(meta_, request, call_time + timeout - request_time));
  CO_RETURN_IF_ERROR(Apply(std::move(update)));
  last_request_time_ = request_time;
  if (!request.omit_serving_disks()) {
    next_disk_loads_time_ =
        request_time + FromSeconds(static_cast<double>(disk_count_) / kDiskLoadsPerSecond);
  }
  loaded_.Set();
  updated_.NotifyAll();
  co_return absl::OkStatus();
}

absl::Status ClusterViewWatcher::Apply(proto::ClusterView update) {
  if (GetRecoveryNumber(update.cluster()) == GetRecoveryNumber(view_.cluster())) {
    KeepUnreportedStatuses(view_, update);
  } else if (invalidates_on_recovery_ && loaded_.is_set()) {
    is_invalidated_ = true;
    return absl::AbortedError("the metadata was recovered after the cluster view was loaded");
  }
  disk_count_ = KeepOmittedDisks(view_, update);
  if (update.cluster().topology_version() != view_.cluster().topology_version()) {
    ASSIGN_OR_RETURN(topology_, BuildTopology(update));
  } else if (update.statuses_size() == view_.nodes_size()) {
    update.mutable_racks()->Swap(view_.mutable_racks());
    update.mutable_nodes()->Swap(view_.mutable_nodes());
    SetNodeStates(update, topology_);
  } else {
    // A member of an earlier release restored a backup. The next poll asks for all records.
    view_.mutable_cluster()->clear_topology_version();
    return absl::InternalError("the node count changed without a new topology_version");
  }
  view_ = std::move(update);
  return absl::OkStatus();
}

Task<void> ClusterViewWatcher::PollForever() {
  while (true) {
    if (const absl::Status status = co_await Refresh(); !status.ok()) {
      spdlog::warn("cluster view: {}", status.ToString());
    }
    co_await Sleep(poll_interval_);
  }
}

}  // namespace stripeline
