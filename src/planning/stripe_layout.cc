#include "planning/stripe_layout.h"

#include <algorithm>
#include <array>

#include "striping/core_racks.h"

namespace stripeline {
namespace {

constexpr double kSlowUplinkFraction = 0.3;

}  // namespace

bool IsSlowRack(const Topology& topology, RackId rack) {
  return topology.link_rate(GetUplinkOut(rack)) * static_cast<double>(topology.rack_count()) <
         kSlowUplinkFraction * topology.total_rate(LinkKind::kUplinkOut);
}

bool IsSlowedBlock(const Plan& plan, size_t input, const Topology& topology) {
  const double kept_rate = topology.GetReadRate(plan.kept[input].node);
  return std::ranges::any_of(plan.inputs[input].holders, [&](NodeId holder) {
    return holder != kNoNode && kept_rate < kSimilarReadRateFraction * topology.GetReadRate(holder);
  });
}

int CountSlowedBlocks(const Plan& plan, const Topology& topology) {
  int count = 0;
  for (size_t input = 0; input < plan.kept.size(); ++input) {
    if (IsSlowedBlock(plan, input, topology)) ++count;
  }
  return count;
}

StripeLayout::StripeLayout(const Topology& topology, std::span<const NodeId> nodes)
    : topology_(&topology) {
  for (const NodeId node : nodes) {
    if (node != kNoNode) AddPiece(topology.rack_of(node));
  }
}

void StripeLayout::AddPiece(RackId rack) {
  auto* entry = std::ranges::find(racks_, rack, &RackCount::rack);
  if (entry == racks_.end()) entry = &racks_.emplace_back(RackCount{.rack = rack});
  ++entry->piece_count;
}

int StripeLayout::CountPieces(RackId rack) const {
  const auto* entry = std::ranges::find(racks_, rack, &RackCount::rack);
  return entry == racks_.end() ? 0 : entry->piece_count;
}

int StripeLayout::GetMaxPieceCount() const {
  return racks_.empty() ? 0 : std::ranges::max(racks_, {}, &RackCount::piece_count).piece_count;
}

int StripeLayout::CountSlowPieces() const {
  int count = 0;
  for (const auto& [rack, piece_count] : racks_) {
    if (IsSlowRack(*topology_, rack)) count += piece_count;
  }
  return count;
}

int StripeLayout::CountScatteredPieces() const {
  // The number of racks that are not slow and hold more than `index` pieces.
  std::array<int, kMaxPiecesPerRack> rack_counts{};
  int scattered_count = 0;
  for (const auto& [rack, piece_count] : racks_) {
    scattered_count += piece_count;
    if (IsSlowRack(*topology_, rack)) continue;
    for (int index = 0; index < std::min(piece_count, kMaxPiecesPerRack); ++index) {
      ++rack_counts[index];
    }
  }
  for (const int count : rack_counts) scattered_count -= std::min<int>(count, kMainRackCount);
  return scattered_count;
}

int StripeLayout::CountCostlyPieces(RackId added_rack) const {
  StripeLayout layout = *this;
  layout.AddPiece(added_rack);
  return std::max(layout.CountScatteredPieces() - kFreeScatteredPieceCount, 0);
}

bool StripeLayout::IsAsGoodAs(RackId rack, RackId reference_rack) const {
  return CountPieces(rack) <= std::max(kPreferredPiecesPerRack - 1, CountPieces(reference_rack)) &&
         CountCostlyPieces(rack) <= CountCostlyPieces(reference_rack);
}

}  // namespace stripeline
