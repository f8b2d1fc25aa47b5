#include "client/cluster_view.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <utility>

#include "metadata/disk_state.h"
#include "metadata/node_declarations.h"
#include "metadata/recovery.h"

namespace stripeline {
namespace {

// Periodic polls share the writer's publications. With the delays of the relays, a
// failure is known within 500 ms of its timeout.
constexpr Duration kPollInterval = 350ms;
constexpr Duration kMaxPolledAge = 100ms;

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

NodeState GetNodeState(const proto::NodeRecord& node, const proto::NodeStatus& status) {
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
  return state;
}

// Returns the topology with default node states.
absl::StatusOr<Topology> DeclareTopology(const proto::ClusterView& racks,
                                         std::span<const proto::NodeRecord* const> nodes) {
  Topology topology;
  for (const proto::RackRecord& rack : racks.racks()) {
    RETURN_IF_ERROR(topology
                        .AddRack({.name = rack.name(),
                                  .uplink_rate = rack.uplink_bytes_per_second(),
                                  .link_share = rack.link_share()})
                        .status());
  }
  for (const proto::NodeRecord* node : nodes) {
    if (node == nullptr) {
      return absl::InternalError(
          absl::StrCat("the cluster view lacks node_id=", topology.node_count()));
    }
    // Earlier releases stored any weight.
    const double weight = node->declaration().placement_weight();
    RETURN_IF_ERROR(
        topology
            .AddNode({.name = node->declaration().name(),
                      .rack = node->rack_id(),
                      .link_rate = node->declaration().link_bytes_per_second(),
                      .placement_weight = metadata::IsValidPlacementWeight(weight) ? weight : 0})
            .status());
  }
  return topology;
}

// Returns the records of `view` after `delta`, with nullptr for one that neither has.
std::vector<const proto::NodeRecord*> MergeRecords(const proto::ClusterView& view,
                                                   const ClusterViewDelta& delta) {
  std::vector<const proto::NodeRecord*> nodes(view.nodes().pointer_begin(),
                                              view.nodes().pointer_end());
  if (delta.header) nodes.resize(delta.header->cluster().node_count());
  for (const proto::NodeRecord& node : delta.records) {
    if (node.node_id() < nodes.size()) nodes[node.node_id()] = &node;
  }
  return nodes;
}

template <typename Message>
void ResizeField(google::protobuf::RepeatedPtrField<Message>& field, size_t size) {
  while (std::cmp_greater(field.size(), size)) field.RemoveLast();
  while (std::cmp_less(field.size(), size)) field.Add();
}

void ApplyLiveness(const proto::NodeStatus& liveness, proto::NodeStatus& status) {
  status.set_maintenance_remaining_ms(liveness.maintenance_remaining_ms());
  // A new writer presumes every node alive until it has had time to hear from it. What the previous
  // writer knew is a better estimate.
  const bool is_known = status.reported() || status.silent_ms() > 0;
  if (!liveness.reported() && liveness.alive() && is_known) return;
  status.set_alive(liveness.alive());
  status.set_reported(liveness.reported());
  status.set_silent_ms(liveness.silent_ms());
  if (!liveness.reported()) status.clear_load();
}

}  // namespace

absl::StatusOr<Topology> BuildTopology(const proto::ClusterView& view) {
  if (view.nodes_size() != view.statuses_size()) {
    return absl::InternalError(absl::StrCat("the cluster view has ", view.nodes_size(),
                                            " nodes and ", view.statuses_size(), " statuses"));
  }
  ASSIGN_OR_RETURN(Topology topology, DeclareTopology(view, MergeRecords(view, {})));
  for (int node = 0; node < view.nodes_size(); ++node) {
    topology.SetNodeState(node, GetNodeState(view.nodes(node), view.statuses(node)));
  }
  return topology;
}

void ClusterViewWatcher::Start() { Spawn(executor_, PollForever()); }

Task<absl::Status> ClusterViewWatcher::Poll(Duration max_age, Duration timeout) {
  const TimePoint call_time = Clock::now();
  const Semaphore::Permit permit = co_await poll_lock_.Acquire();
  // Concurrent callers share a poll that started after their calls.
  if (view_time_ > call_time) co_return absl::OkStatus();
  const TimePoint request_time = Clock::now();
  proto::NodeTablePoll poll;
  poll.set_precision(precision_);
  poll.set_node_count(topology_.node_count());
  poll.set_max_age_ms(ToMilliseconds(max_age));
  *poll.mutable_position() = position_;
  poll.mutable_position()->set_topology_version(view_.cluster().topology_version());
  CO_ASSIGN_OR_RETURN(ClusterViewDelta delta,
                      co_await FetchClusterViewDelta(meta_, poll, call_time + timeout));
  CO_RETURN_IF_ERROR(ApplyDelta(std::move(delta)));
  view_time_ = request_time - max_age;
  loaded_.Set();
  updated_.NotifyAll();
  co_return absl::OkStatus();
}

absl::Status ClusterViewWatcher::ApplyDelta(ClusterViewDelta delta) {
  const bool is_recovered = delta.header && GetRecoveryNumber(delta.header->cluster()) !=
                                                GetRecoveryNumber(view_.cluster());
  if (is_recovered && invalidates_on_recovery_ && loaded_.is_set()) {
    is_invalidated_ = true;
    return absl::AbortedError("the metadata was recovered after the cluster view was loaded");
  }
  RETURN_IF_ERROR(ApplyRecords(delta));
  if (is_recovered) {
    for (proto::NodeStatus& status : *view_.mutable_statuses()) status.Clear();
  }
  if (delta.header) {
    delta.header->mutable_racks()->Swap(view_.mutable_racks());
    delta.header->mutable_nodes()->Swap(view_.mutable_nodes());
    delta.header->mutable_statuses()->Swap(view_.mutable_statuses());
    view_ = *std::move(delta.header);
    snapshot_ = nullptr;
  }
  for (const auto& [node_id, liveness] : delta.liveness) {
    ChangeStatus(node_id, [&](proto::NodeStatus& status) { ApplyLiveness(liveness, status); });
  }
  for (auto& [node_id, load] : delta.loads) {
    ChangeStatus(node_id, [&](proto::NodeStatus& status) { status.mutable_load()->Swap(&load); });
  }
  position_ = std::move(delta.position);
  return absl::OkStatus();
}

// Changes nothing if it fails.
absl::Status ClusterViewWatcher::ApplyRecords(ClusterViewDelta& delta) {
  const bool has_other_count =
      delta.header && delta.header->cluster().node_count() != topology_.node_count();
  if (!delta.racks && delta.records.empty() && !has_other_count) return absl::OkStatus();
  ASSIGN_OR_RETURN(topology_,
                   DeclareTopology(delta.racks ? *delta.racks : view_, MergeRecords(view_, delta)));
  const size_t node_count = topology_.node_count();
  if (delta.racks) view_.mutable_racks()->Swap(delta.racks->mutable_racks());
  ResizeField(*view_.mutable_nodes(), node_count);
  ResizeField(*view_.mutable_statuses(), node_count);
  shared_parts_.records_.resize(node_count);
  shared_parts_.statuses_.resize(node_count);
  for (proto::NodeRecord& record : delta.records) {
    if (record.node_id() >= node_count) continue;
    shared_parts_.records_[record.node_id()] = nullptr;
    view_.mutable_nodes(static_cast<int>(record.node_id()))->Swap(&record);
  }
  for (NodeId node_id = 0; node_id < node_count; ++node_id) UpdateNodeState(node_id);
  shared_parts_.topology_ = nullptr;
  snapshot_ = nullptr;
  return absl::OkStatus();
}

void ClusterViewWatcher::ChangeStatus(NodeId node_id,
                                      absl::FunctionRef<void(proto::NodeStatus&)> change) {
  if (node_id >= topology_.node_count()) return;
  change(*view_.mutable_statuses(static_cast<int>(node_id)));
  shared_parts_.statuses_[node_id] = nullptr;
  snapshot_ = nullptr;
  UpdateNodeState(node_id);
}

void ClusterViewWatcher::UpdateNodeState(NodeId node_id) {
  topology_.SetNodeState(node_id, GetNodeState(node(node_id), status(node_id)));
  shared_parts_.topology_ = nullptr;
}

std::shared_ptr<const ClusterSnapshot> ClusterViewWatcher::GetSnapshot() {
  if (snapshot_ != nullptr) return snapshot_;
  const auto share = []<typename Part>(const Part& part, std::shared_ptr<const Part>& shared) {
    if (shared == nullptr) shared = std::make_shared<const Part>(part);
  };
  shared_parts_.cluster_ = view_.cluster();
  shared_parts_.space_ = view_.space();
  share(topology_, shared_parts_.topology_);
  for (NodeId node_id = 0; node_id < topology_.node_count(); ++node_id) {
    share(node(node_id), shared_parts_.records_[node_id]);
    share(status(node_id), shared_parts_.statuses_[node_id]);
  }
  share(shared_parts_, snapshot_);
  return snapshot_;
}

Task<void> ClusterViewWatcher::PollForever() {
  while (true) {
    if (const absl::Status status = co_await Poll(kMaxPolledAge, kDefaultMetaTimeout);
        !status.ok()) {
      spdlog::warn("cluster view: {}", status.ToString());
    }
    co_await Sleep(kPollInterval);
  }
}

}  // namespace stripeline
