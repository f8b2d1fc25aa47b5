#include "repair/damage_assessor.h"

#include <algorithm>
#include <utility>

#include "base/saturating.h"
#include "metadata/block_copies.h"
#include "metadata/disk_state.h"

namespace stripeline {
namespace {

size_t GetRequiredCount(bool is_piece) { return is_piece ? 1 : kLiveReplicaCount; }

bool IsDamaged(std::span<const CopyPlacement> copies, bool is_piece) {
  return std::cmp_less(std::ranges::count(copies, proto::COPY_LIVE, &CopyPlacement::state),
                       GetRequiredCount(is_piece)) ||
         std::ranges::count(copies, proto::COPY_DAMAGED, &CopyPlacement::state) > 0;
}

}  // namespace

std::vector<NodeId> DamageAssessor::Update(const proto::ClusterView& view,
                                           const Topology& view_topology,
                                           const Topology* task_topology, TimePoint now) {
  std::vector<NodeId> changed_nodes;
  if (task_topology != nullptr) changed_nodes = outages_.Update(view, *task_topology, now);
  // A restore can remove nodes.
  for (NodeId node = view_topology.node_count(); node < nodes_.size(); ++node) {
    changed_nodes.push_back(node);
  }
  nodes_.resize(view_topology.node_count());
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const proto::NodeRecord& record = view.nodes(static_cast<int>(node));
    const NodeState& state = view_topology.node_state(node);
    NodeDiskMasks masks{.unreadable_disks = state.alive ? state.unavailable_disks : ~DiskMask(),
                        .is_retiring = record.mode() != proto::NODE_ACTIVE};
    masks.lost_disks = masks.unreadable_disks | outages_.GetLostDisks(node);
    masks.draining_disks = masks.is_retiring ? ~DiskMask() : outages_.GetDrainingDisks(node);
    masks.affected_disks = masks.lost_disks | masks.draining_disks;
    // After a reconcile, the copies of a retired disk are in the index of damaged blocks.
    for (int index = 0; index < record.disks_size() && !masks.affected_disks.all(); ++index) {
      if (!MayHoldLiveCopies(record.disks(index))) masks.affected_disks.reset(index);
    }
    if (std::exchange(nodes_[node], masks) != masks) changed_nodes.push_back(node);
  }
  return changed_nodes;
}

bool DamageAssessor::IsIntact(std::span<const CopyPlacement> copies, bool is_piece) const {
  return !IsDamaged(copies, is_piece) && std::ranges::none_of(copies, [&](const auto& copy) {
    return GetNode(copy.node).affected_disks[copy.disk_index];
  });
}

Assessment DamageAssessor::Assess(const GroupPlacement& group) const {
  const auto get_margin = [&](DiskMask NodeDiskMasks::* excluded_disks) {
    return static_cast<int8_t>(GetLossMargin(group, [&](const CopyPlacement& copy) {
      return !(GetNode(copy.node).*excluded_disks)[copy.disk_index];
    }));
  };
  Assessment result{.loss_margin = get_margin(&NodeDiskMasks::unreadable_disks),
                    .rank = get_margin(&NodeDiskMasks::lost_disks)};
  group.VisitBlocks([&](auto copies) { AddBlock(copies, group.is_stripe, result); });
  result.is_due = result.is_due || !outages_.ListLeavingNodes(group, result.rank).empty();
  return result;
}

void DamageAssessor::AddBlock(std::span<const CopyPlacement> copies, bool is_piece,
                              Assessment& result) const {
  result.is_due |= IsDamaged(copies, is_piece);
  size_t readable_count = 0;
  for (const CopyPlacement& copy : copies) {
    const NodeDiskMasks& node = GetNode(copy.node);
    result.is_due |= node.is_retiring;
    if (copy.state != proto::COPY_LIVE || node.unreadable_disks[copy.disk_index]) continue;
    ++readable_count;
    if (node.draining_disks[copy.disk_index]) result.draining_bytes += copy.length;
  }
  result.missing_bytes +=
      copies.front().length * SubtractSaturating(GetRequiredCount(is_piece), readable_count);
}

}  // namespace stripeline
