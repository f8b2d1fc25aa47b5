#include "repair/group_placement.h"

#include <algorithm>
#include <bitset>

#include "coding/reed_solomon.h"
#include "metadata/hot_replicas.h"

namespace stripeline {

GroupPlacement GroupPlacement::FromGroup(const ProtectionGroup& group) {
  GroupPlacement placement{.is_stripe = group.stripe.has_value(),
                           .awaits_pieces = group.stripe && group.stripe->compacting()};
  placement.copies.reserve(group.blocks.size());
  for (uint8_t index = 0; const proto::BlockRecord& block : group.blocks) {
    VisitCopyPlacements(block, [&](const CopyPlacement& copy) {
      placement.copies.emplace_back(copy).piece_index = index;
    });
    placement.awaits_pieces |= std::ranges::any_of(block.copies(), IsReclaimableSpare);
    ++index;
  }
  return placement;
}

void GroupPlacement::VisitBlocks(
    absl::FunctionRef<void(std::span<const CopyPlacement>)> visit) const {
  for (size_t begin = 0, end = 0; begin < copies.size(); begin = end) {
    while (end < copies.size() && copies[end].piece_index == copies[begin].piece_index) ++end;
    visit(std::span(copies).subspan(begin, end - begin));
  }
}

int GetLossMargin(const GroupPlacement& group, DiskPredicate is_disk_readable) {
  int readable_copy_count = 0;
  std::bitset<kStripePieceCount> listed_pieces;
  std::bitset<kStripePieceCount> readable_pieces;
  std::bitset<kStripePieceCount> live_pieces;
  for (const CopyPlacement& copy : group.copies) {
    listed_pieces.set(copy.piece_index);
    if (copy.state == proto::COPY_DAMAGED || !is_disk_readable(copy)) continue;
    ++readable_copy_count;
    readable_pieces.set(copy.piece_index);
    if (copy.state == proto::COPY_LIVE) live_pieces.set(copy.piece_index);
  }
  if (!group.is_stripe) return readable_copy_count - 1;
  const auto get_margin = [&](std::bitset<kStripePieceCount> pieces) {
    return static_cast<int>((pieces | ~listed_pieces).count()) - kDataPieceCount;
  };
  if (const int margin = get_margin(readable_pieces); margin < 0) return margin;
  // A spare may share its node with other pieces, so it makes no further loss safe.
  return std::max(0, get_margin(live_pieces));
}

}  // namespace stripeline
