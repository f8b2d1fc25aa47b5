#include "planning/replacement_placer.h"

#include <algorithm>

namespace stripeline {
namespace {

// Penalties, as multiples of the crossing price. A crossing between typical uplinks costs three.
constexpr double kScatteredPiecePenalty = 0.3;
constexpr double kCostlyPiecePenalty = 6;
// Customers would read the block through a slow uplink.
constexpr double kSlowDataPiecePenalty = 30;
constexpr double kLostMarginPenalty = 1000;

bool IsParity(size_t piece_index) { return piece_index >= kStripeBlockCount; }

}  // namespace

ReplacementPlacer::ReplacementPlacer(const StripePieces& pieces, std::span<const uint8_t> targets,
                                     std::span<const NodeId> excluded, const CostModel& costs,
                                     uint64_t seed)
    : pieces_(pieces),
      targets_(targets),
      costs_(costs),
      destinations_(costs, seed),
      occupancy_(costs.topology()),
      layout_(costs.topology()) {
  const Topology& topology = costs.topology();
  destinations_.SetExcluded(excluded);
  absl::InlinedVector<double, kStripePieceCount> prices;
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (std::ranges::count(targets, index) > 0) {
      max_length_ = std::max(max_length_, pieces[index].length);
    } else if (const NodeId node = pieces[index].node; node != kNoNode) {
      occupancy_.AddPiece(node, IsParity(index));
      layout_.AddPiece(topology.rack_of(node));
      prices.push_back(costs.GetPrice(GetUplinkOut(topology.rack_of(node))));
    }
  }
  std::ranges::sort(prices);
  crossing_price_ = prices.empty() ? destinations_.GetTypicalPrice() : prices[prices.size() / 2];
  PieceOccupancy occupancy = occupancy_;
  while (new_racks_.size() < targets.size()) {
    const NodeId node = destinations_.Choose(max_length_, false, occupancy, [&](NodeId candidate) {
      const RackId rack = topology.rack_of(candidate);
      return occupancy.CountPieces(rack) == 0 && !IsSlowRack(topology, rack);
    });
    if (node == kNoNode) break;
    occupancy.AddPiece(node, false);
    new_racks_.push_back(topology.rack_of(node));
  }
}

absl::StatusOr<ReplacementPlacer::Placement> ReplacementPlacer::PlaceTargets(RackId source_rack) {
  PieceOccupancy occupancy = occupancy_;
  StripeLayout layout = layout_;
  Placement placement;
  placement.nodes.resize(targets_.size());
  // Parities go first: they have fewer racks to choose from.
  for (const bool is_parity : {true, false}) {
    for (size_t row = 0; row < targets_.size(); ++row) {
      const uint8_t target = targets_[row];
      if (IsParity(target) != is_parity) continue;
      const auto [node, price] = ChooseNode(target, source_rack, occupancy, layout);
      if (node == kNoNode) return destinations_.MakeNoDestinationError(pieces_[target].length);
      placement.nodes[row] = node;
      placement.cost += price * static_cast<double>(pieces_[target].length);
      occupancy.AddPiece(node, is_parity);
      layout.AddPiece(costs_.topology().rack_of(node));
    }
  }
  return placement;
}

PricedNode ReplacementPlacer::FindNode(RackId rack, uint8_t target,
                                       const PieceOccupancy& occupancy) {
  if ((IsParity(target) && occupancy.HasParity(rack)) ||
      occupancy.CountPieces(rack) >= costs_.max_pieces_per_rack()) {
    return {};
  }
  const auto [entry, is_new] = rack_nodes_.try_emplace(rack);
  if (is_new) entry->second = destinations_.ListNodes(rack, max_length_, occupancy_);
  const auto* node = std::ranges::find_if(entry->second, [&](const PricedNode& candidate) {
    return !occupancy.HasPiece(candidate.node);
  });
  return node == entry->second.end() ? PricedNode() : *node;
}

double ReplacementPlacer::GetPrice(const PricedNode& node, uint8_t target, RackId source_rack,
                                   const StripeLayout& layout) const {
  const RackId rack = costs_.topology().rack_of(node.node);
  StripeLayout extended = layout;
  extended.AddPiece(rack);
  const int scattered_count = extended.CountScatteredPieces();
  double penalty = 0;
  if (scattered_count > layout.CountScatteredPieces()) {
    penalty +=
        scattered_count > kFreeScatteredPieceCount ? kCostlyPiecePenalty : kScatteredPiecePenalty;
  }
  if (!IsParity(target) && IsSlowRack(costs_.topology(), rack)) penalty += kSlowDataPiecePenalty;
  if (layout.CountPieces(rack) >= kPreferredPiecesPerRack) penalty += kLostMarginPenalty;
  double price = node.price + (penalty * crossing_price_);
  if (rack == source_rack) return price;
  price += crossing_price_ + costs_.GetPrice(GetUplinkIn(rack));
  return source_rack == kNoRack ? price : price + costs_.GetPrice(GetUplinkOut(source_rack));
}

PricedNode ReplacementPlacer::ChooseNode(uint8_t target, RackId source_rack,
                                         const PieceOccupancy& occupancy,
                                         const StripeLayout& layout) {
  PricedNode best{.price = kUnlimitedRate};
  const auto try_node = [&](const PricedNode& node, double extra_price) {
    if (node.node == kNoNode) return;
    const double price = GetPrice(node, target, source_rack, layout) + extra_price;
    if (price < best.price) best = {.node = node.node, .price = price};
  };
  for (const auto& [rack, count] : layout.racks()) try_node(FindNode(rack, target, occupancy), 0);
  for (const RackId rack : new_racks_) try_node(FindNode(rack, target, occupancy), 0);
  if (best.price < kLostMarginPenalty * crossing_price_) return best;

  // The racks above are full, or would lose the margin.
  const uint64_t length = pieces_[target].length;
  const auto keeps_margin = [&](NodeId node) {
    return layout.CountPieces(costs_.topology().rack_of(node)) < kPreferredPiecesPerRack;
  };
  try_node({.node = destinations_.Choose(length, IsParity(target), occupancy, keeps_margin)}, 0);
  if (best.node == kNoNode) {
    try_node({.node = destinations_.Choose(length, IsParity(target), occupancy)}, 0);
  }
  // Two parities in one rack are as safe as any two pieces there, and safer than a missing one.
  if (best.node == kNoNode) {
    try_node({.node = destinations_.Choose(length, /*is_parity=*/false, occupancy)},
             kLostMarginPenalty * crossing_price_);
  }
  return best;
}

}  // namespace stripeline
