#include "repair/outage_table.h"

#include <algorithm>
#include <optional>

#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "metadata/disk_state.h"

namespace stripeline {
namespace {

// A node that sends heartbeats but cannot run tasks, as while it reconciles, is likely to return.
constexpr int kUnusableDelayFactor = 10;

// Returns for how long `is_true` has held.
Duration TrackCondition(std::optional<TimePoint>& since, bool is_true, TimePoint start_time,
                        TimePoint now) {
  since = is_true ? std::optional(since.value_or(start_time)) : std::nullopt;
  return now - since.value_or(now);
}

}  // namespace

std::vector<NodeId> OutageTable::Update(const proto::ClusterView& view, const Topology& topology,
                                        TimePoint now) {
  std::vector<NodeId> changed_nodes;
  nodes_.resize(std::min<size_t>(topology.node_count(), view.nodes_size()));
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const proto::NodeRecord& record = view.nodes(static_cast<int>(node));
    const proto::NodeStatus& status = view.statuses(static_cast<int>(node));
    NodeOutage& outage = nodes_[node];
    const bool is_down =
        !CanRunRepairs(topology.node_state(node), status) && record.mode() != proto::NODE_DRAINED;
    const TimePoint last_heartbeat = now - std::chrono::milliseconds(status.silent_ms());
    const Duration duration = std::max(
        TrackCondition(outage.silent_since, is_down && !status.alive(), last_heartbeat, now),
        TrackCondition(outage.unusable_since, is_down, now, now) / kUnusableDelayFactor);
    const NodeCondition previous = std::exchange(
        outage.condition, {.is_down = is_down,
                           .is_draining = record.mode() == proto::NODE_DRAINING,
                           .rack = topology.rack_of(node),
                           .passed_delay_count = CountPassedDelays(duration),
                           .is_in_maintenance = status.maintenance_remaining_ms() > 0});
    UpdateDisks(record, status, now, outage);
    if (outage.condition != previous) changed_nodes.push_back(node);
  }
  return changed_nodes;
}

size_t OutageTable::CountPassedDelays(Duration duration) const {
  return std::ranges::upper_bound(repair_delays_, duration) - repair_delays_.begin();
}

void OutageTable::UpdateDisks(const proto::NodeRecord& node, const proto::NodeStatus& status,
                              TimePoint now, NodeOutage& outage) const {
  for (int index = 0; index < node.disks_size(); ++index) {
    const proto::DiskMode mode = node.disks(index).mode();
    const proto::DiskState state =
        mode == proto::DISK_RETIRED ? proto::DISK_FAILED : GetDiskState(status.load(), index);
    outage.condition.draining_disks[index] = mode == proto::DISK_DRAINING;
    if (state == proto::DISK_SERVING || !MayHoldLiveCopies(node.disks(index))) {
      outage.disks_unavailable_since.erase(index);
      continue;
    }
    const Duration duration = TrackCondition(outage.disks_unavailable_since[index], true, now, now);
    outage.condition.passed_disk_delay_counts[index] =
        CountPassedDelays(state == proto::DISK_FAILED    ? Duration::max()
                          : state == proto::DISK_OPENING ? duration / kUnusableDelayFactor
                                                         : duration);
  }
}

std::set<NodeId> OutageTable::ListLeavingNodes(const ProtectionGroup& group,
                                               const Topology& topology) const {
  return ListLeavingNodes(GroupPlacement::FromGroup(group), GetLossMargin(group, topology));
}

std::set<NodeId> OutageTable::ListLeavingNodes(const GroupPlacement& group, int loss_margin) const {
  const size_t margin = group.awaits_pieces ? 0 : std::max(0, loss_margin);
  const size_t delay_index = std::min(margin, repair_delays_.size() - 1);
  std::set<NodeId> leaving_nodes;
  std::vector<NodeId> deferred_nodes;
  for (const CopyPlacement& copy : group.copies) {
    // Reclaim would have removed any spare but a hot replica.
    const bool is_hot = copy.state == proto::COPY_SPARE && !group.awaits_pieces;
    if ((copy.state != proto::COPY_LIVE && !is_hot) || copy.node >= nodes_.size()) continue;
    const NodeCondition& node = nodes_[copy.node].condition;
    const auto disk = node.passed_disk_delay_counts.find(copy.disk_index);
    const bool is_due = node.passed_delay_count > delay_index ||
                        (disk != node.passed_disk_delay_counts.end() && disk->second > delay_index);
    if (node.draining_disks[copy.disk_index] ||
        (is_due && (group.awaits_pieces || !node.is_in_maintenance))) {
      leaving_nodes.insert(copy.node);
    } else if (is_due && !is_hot) {
      deferred_nodes.push_back(copy.node);
    }
  }
  // Maintenance defers only as many copies as leave a loss margin of 1 once the others are
  // repaired.
  const size_t max_deferred_count =
      (group.is_stripe ? kParityPieceCount : kLiveReplicaCount - 1) - 1;
  for (size_t index = max_deferred_count; index < deferred_nodes.size(); ++index) {
    leaving_nodes.insert(deferred_nodes[index]);
  }
  if (group.is_stripe) AddRackNeighbors(group, leaving_nodes);
  return leaving_nodes;
}

void OutageTable::AddRackNeighbors(const GroupPlacement& stripe,
                                   std::set<NodeId>& leaving_nodes) const {
  const auto is_down = [&](const CopyPlacement& copy) {
    return copy.state == proto::COPY_LIVE && copy.node < nodes_.size() &&
           nodes_[copy.node].condition.is_down && !nodes_[copy.node].condition.is_in_maintenance;
  };
  for (const CopyPlacement& lost : stripe.copies) {
    if (!is_down(lost)) continue;
    const NodeCondition& condition = nodes_[lost.node].condition;
    if (!condition.is_draining && !leaving_nodes.contains(lost.node)) continue;
    for (const CopyPlacement& copy : stripe.copies) {
      if (is_down(copy) && nodes_[copy.node].condition.rack == condition.rack) {
        leaving_nodes.insert(copy.node);
      }
    }
  }
}

DiskMask OutageTable::GetLostDisks(NodeId node) const {
  if (node >= nodes_.size()) return {};
  const NodeCondition& condition = nodes_[node].condition;
  if (condition.passed_delay_count > 0) return ~DiskMask();
  DiskMask disks;
  for (const auto& [index, count] : condition.passed_disk_delay_counts) disks[index] = count > 0;
  return disks;
}

DiskMask OutageTable::GetDrainingDisks(NodeId node) const {
  return node < nodes_.size() ? nodes_[node].condition.draining_disks : DiskMask();
}

bool OutageTable::IsDraining(NodeId node) const {
  return GetDrainingDisks(node).any() ||
         (node < nodes_.size() && nodes_[node].condition.is_draining);
}

size_t OutageTable::CountLostNodes() const {
  return std::ranges::count_if(nodes_, [&](const NodeOutage& outage) {
    return outage.condition.passed_delay_count > 0 && !outage.condition.is_in_maintenance;
  });
}

}  // namespace stripeline
