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

// Reclaim and compaction of such a stripe wait for all its pieces.
bool IsWaitingForPieces(const ProtectionGroup& group) {
  return (group.stripe && group.stripe->compacting()) ||
         std::ranges::any_of(group.blocks, [](const proto::BlockRecord& block) {
           return CountBlockCopies(block, proto::COPY_SPARE) > 0;
         });
}

}  // namespace

void OutageTable::Update(const proto::ClusterView& view, const Topology& topology, TimePoint now) {
  nodes_.resize(std::min<size_t>(topology.node_count(), view.nodes_size()));
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const proto::NodeRecord& record = view.nodes(static_cast<int>(node));
    const proto::NodeStatus& status = view.statuses(static_cast<int>(node));
    NodeOutage& outage = nodes_[node];
    const bool is_down = !topology.node_state(node).alive && record.mode() != proto::NODE_DRAINED;
    const TimePoint last_heartbeat = now - std::chrono::milliseconds(status.silent_ms());
    outage.duration = std::max(
        TrackCondition(outage.silent_since, is_down && !status.alive(), last_heartbeat, now),
        TrackCondition(outage.unusable_since, is_down, now, now) / kUnusableDelayFactor);
    outage.is_in_maintenance = status.maintenance_remaining_ms() > 0;
    UpdateDisks(record, status, now, outage);
  }
}

void OutageTable::UpdateDisks(const proto::NodeRecord& node, const proto::NodeStatus& status,
                              TimePoint now, NodeOutage& outage) {
  outage.disk_durations.clear();
  for (int index = 0; index < node.disks_size(); ++index) {
    const proto::DiskMode mode = node.disks(index).mode();
    const proto::DiskState state =
        mode == proto::DISK_RETIRED ? proto::DISK_FAILED : GetDiskState(status.load(), index);
    outage.draining_disks[index] = mode == proto::DISK_DRAINING;
    if (state == proto::DISK_SERVING || !MayHoldLiveCopies(node.disks(index))) {
      outage.disks_unavailable_since.erase(index);
      continue;
    }
    const Duration duration = TrackCondition(outage.disks_unavailable_since[index], true, now, now);
    outage.disk_durations[index] = state == proto::DISK_FAILED    ? Duration::max()
                                   : state == proto::DISK_OPENING ? duration / kUnusableDelayFactor
                                                                  : duration;
  }
}

std::set<NodeId> OutageTable::ListLeavingNodes(const ProtectionGroup& group,
                                               const Topology& topology) const {
  const bool is_waiting = IsWaitingForPieces(group);
  const size_t margin = is_waiting ? 0 : std::max(0, GetLossMargin(group, topology));
  const Duration delay = repair_delays_[std::min(margin, repair_delays_.size() - 1)];
  std::set<NodeId> leaving_nodes;
  std::vector<NodeId> deferred_nodes;
  for (const proto::BlockRecord& block : group.blocks) {
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.state() != proto::COPY_LIVE || copy.node_id() >= nodes_.size()) continue;
      const NodeOutage& outage = nodes_[copy.node_id()];
      const auto disk = outage.disk_durations.find(copy.disk_index());
      const bool is_due = outage.duration >= delay ||
                          (disk != outage.disk_durations.end() && disk->second >= delay);
      if (outage.draining_disks[copy.disk_index()] ||
          (is_due && (is_waiting || !outage.is_in_maintenance))) {
        leaving_nodes.insert(copy.node_id());
      } else if (is_due) {
        deferred_nodes.push_back(copy.node_id());
      }
    }
  }
  // Maintenance defers only as many copies as leave a loss margin of 1 once the others are
  // repaired.
  const size_t max_deferred_count = (group.stripe ? kParityPieceCount : kLiveReplicaCount - 1) - 1;
  for (size_t index = max_deferred_count; index < deferred_nodes.size(); ++index) {
    leaving_nodes.insert(deferred_nodes[index]);
  }
  return leaving_nodes;
}

DiskMask OutageTable::GetLeavingDisks(NodeId node) const {
  if (node >= nodes_.size()) return {};
  const NodeOutage& outage = nodes_[node];
  if (outage.duration >= repair_delays_.front()) return ~DiskMask();
  DiskMask disks = outage.draining_disks;
  for (const auto& [index, duration] : outage.disk_durations) {
    if (duration >= repair_delays_.front()) disks.set(index);
  }
  return disks;
}

size_t OutageTable::CountLostNodes() const {
  return std::ranges::count_if(nodes_, [&](const NodeOutage& outage) {
    return outage.duration >= repair_delays_.front() && !outage.is_in_maintenance;
  });
}

}  // namespace stripeline
