#include "sim/layout_summary.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "planning/stripe_layout.h"

namespace stripeline {

StripePieces GetPlannedPieces(const Plan& plan) {
  StripePieces pieces;
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    pieces[input] = {.length = plan.inputs[input].length, .node = plan.kept[input].node};
  }
  for (const PlanOutput& output : plan.outputs) {
    pieces[output.piece_index] = {.length = output.length, .node = output.node};
  }
  return pieces;
}

void LayoutSummary::AddPlan(const Plan& plan, const Topology& topology) {
  StripeLayout layout(topology);
  for (const StripePiece& piece : GetPlannedPieces(plan)) {
    layout.AddPiece(topology.rack_of(piece.node));
  }
  ++stripe_count_;
  rack_count_ += layout.racks().size();
  scattered_piece_count_ += layout.CountScatteredPieces();
  slow_rack_piece_count_ += layout.CountSlowPieces();
  slowed_block_count_ += CountSlowedBlocks(plan, topology);
  if (layout.GetMaxPieceCount() > kPreferredPiecesPerRack) ++no_margin_stripe_count_;
  std::vector<int> shape;
  for (const auto& [rack, piece_count] : layout.racks()) shape.push_back(piece_count);
  std::ranges::sort(shape, std::greater());
  ++shape_counts_[shape];
}

void LayoutSummary::AddSummary(const LayoutSummary& other) {
  stripe_count_ += other.stripe_count_;
  rack_count_ += other.rack_count_;
  scattered_piece_count_ += other.scattered_piece_count_;
  slow_rack_piece_count_ += other.slow_rack_piece_count_;
  slowed_block_count_ += other.slowed_block_count_;
  no_margin_stripe_count_ += other.no_margin_stripe_count_;
  for (const auto& [shape, count] : other.shape_counts_) shape_counts_[shape] += count;
}

nlohmann::json LayoutSummary::ConvertToJson() const {
  const auto get_mean = [&](uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(std::max<uint64_t>(stripe_count_, 1));
  };
  nlohmann::json shapes = nlohmann::json::object();
  for (const auto& [shape, count] : shape_counts_) shapes[absl::StrJoin(shape, "+")] = count;
  return {{"racks_per_stripe", get_mean(rack_count_)},
          {"scattered_pieces_per_stripe", get_mean(scattered_piece_count_)},
          {"slow_rack_pieces_per_stripe", get_mean(slow_rack_piece_count_)},
          {"slowed_blocks_per_stripe", get_mean(slowed_block_count_)},
          {"fraction_without_rack_margin", get_mean(no_margin_stripe_count_)},
          {"stripes_by_shape", shapes}};
}

}  // namespace stripeline
