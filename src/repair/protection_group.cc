#include "repair/protection_group.h"

#include <utility>

#include "placement/placement.h"
#include "repair/group_placement.h"

namespace stripeline {

ProtectionGroup ProtectionGroup::FromBlock(proto::BlockRecord block) {
  ProtectionGroup group;
  group.blocks.push_back(std::move(block));
  return group;
}

ProtectionGroup ProtectionGroup::FromStripe(const proto::StripeDetail& detail) {
  return {.stripe = detail.stripe(), .blocks = {detail.pieces().begin(), detail.pieces().end()}};
}

bool IsReadable(const proto::BlockCopy& copy, const Topology& topology) {
  return copy.state() != proto::COPY_DAMAGED && copy.node_id() < topology.node_count() &&
         topology.CanRead(copy.node_id(), copy.disk_index());
}

size_t CountMaxCopiesInRack(const proto::BlockRecord& block, const Topology& topology) {
  std::vector<NodeId> nodes;
  for (const proto::BlockCopy& copy : block.copies()) {
    if (copy.state() == proto::COPY_LIVE && copy.node_id() < topology.node_count()) {
      nodes.push_back(copy.node_id());
    }
  }
  return CountMaxNodesInRack(topology, nodes);
}

int GetLossMargin(const ProtectionGroup& group, const Topology& topology) {
  return GetLossMargin(GroupPlacement::FromGroup(group), [&](const CopyPlacement& copy) {
    return copy.node < topology.node_count() && topology.CanRead(copy.node, copy.disk_index);
  });
}

}  // namespace stripeline
