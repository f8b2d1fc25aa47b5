#include "repair/protection_group.h"

#include <algorithm>
#include <utility>

#include "coding/reed_solomon.h"
#include "placement/placement.h"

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
  const auto is_readable = [&](const proto::BlockCopy& copy) { return IsReadable(copy, topology); };
  if (!group.stripe) {
    return static_cast<int>(std::ranges::count_if(group.blocks.front().copies(), is_readable)) - 1;
  }
  const auto readable_count = std::ranges::count_if(group.blocks, [&](const auto& piece) {
    return std::ranges::any_of(piece.copies(), is_readable);
  });
  if (readable_count < kDataPieceCount) return static_cast<int>(readable_count) - kDataPieceCount;
  // A spare may share its node with other pieces, so it makes no further loss safe.
  const auto live_count = std::ranges::count_if(group.blocks, [&](const auto& piece) {
    return std::ranges::any_of(piece.copies(), [&](const proto::BlockCopy& copy) {
      return copy.state() == proto::COPY_LIVE && is_readable(copy);
    });
  });
  return std::max(0, static_cast<int>(live_count) - kDataPieceCount);
}

}  // namespace stripeline
