#include "metadata/placement_page.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"

namespace stripeline {
namespace {

bool AreColumnsConsistent(const proto::PlacementPage& page) {
  const int block_count = page.piece_numbers_size();
  const uint64_t copy_count =
      std::accumulate(page.copy_counts().begin(), page.copy_counts().end(), uint64_t{0});
  return page.protection_group_ids().size() == block_count * kIdSizeBytes &&
         page.lengths_size() == block_count && page.stripe_has_spares_size() == block_count &&
         page.copy_counts_size() == block_count && std::ranges::count(page.copy_counts(), 0) == 0 &&
         std::cmp_equal(page.node_ids_size(), copy_count) &&
         std::cmp_equal(page.disk_indexes_size(), copy_count) &&
         std::cmp_equal(page.states_size(), copy_count) &&
         std::ranges::all_of(page.piece_numbers(),
                             [](uint32_t number) { return number <= kStripePieceCount; });
}

}  // namespace

void VisitCopyPlacements(const proto::BlockRecord& block,
                         absl::FunctionRef<void(const CopyPlacement&)> visit) {
  CopyPlacement placement{.length = static_cast<uint32_t>(block.length()),
                          .piece_index = static_cast<uint8_t>(block.piece_index())};
  if (block.copies().empty()) visit(placement);
  for (const proto::BlockCopy& copy : block.copies()) {
    placement.node = copy.node_id();
    placement.disk_index = static_cast<uint8_t>(copy.disk_index());
    placement.state = static_cast<uint8_t>(copy.state());
    visit(placement);
  }
}

void AppendPlacement(const proto::BlockRecord& block, bool stripe_has_spares,
                     proto::PlacementPage& page) {
  page.mutable_protection_group_ids()->append(IsStriped(block) ? block.stripe_id()
                                                               : block.block_id());
  page.add_piece_numbers(IsStriped(block) ? block.piece_index() + 1 : 0);
  page.add_lengths(static_cast<uint32_t>(block.length()));
  page.add_stripe_has_spares(stripe_has_spares);
  page.add_copy_counts(std::max(1, block.copies_size()));
  VisitCopyPlacements(block, [&](const CopyPlacement& copy) {
    page.add_node_ids(copy.node);
    page.add_disk_indexes(copy.disk_index);
    page.add_states(static_cast<proto::CopyState>(copy.state));
  });
}

absl::Status VisitPlacements(const proto::PlacementPage& page,
                             absl::FunctionRef<void(const BlockPlacement&)> visit) {
  if (!AreColumnsConsistent(page)) {
    return absl::InvalidArgumentError("the columns of a PlacementPage are inconsistent");
  }
  const std::string_view ids = page.protection_group_ids();
  std::vector<CopyPlacement> copies;
  for (int block = 0, next_copy = 0; block < page.piece_numbers_size(); ++block) {
    const uint32_t piece_number = page.piece_numbers(block);
    copies.resize(page.copy_counts(block));
    for (CopyPlacement& copy : copies) {
      copy = {.node = page.node_ids(next_copy),
              .length = page.lengths(block),
              .disk_index = static_cast<uint8_t>(page.disk_indexes(next_copy)),
              .piece_index = static_cast<uint8_t>(std::max(piece_number, 1U) - 1),
              .state = static_cast<uint8_t>(page.states(next_copy))};
      ++next_copy;
    }
    visit({.protection_group_id = *RawId::FromBytes(ids.substr(block * kIdSizeBytes, kIdSizeBytes)),
           .is_piece = piece_number > 0,
           .stripe_has_spares = page.stripe_has_spares(block),
           .copies = copies});
  }
  return absl::OkStatus();
}

}  // namespace stripeline
