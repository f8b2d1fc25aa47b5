#include "planning/piece_matcher.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace stripeline {

void PieceMatcher::AddPiece(Options options) {
  const size_t new_piece = options_.size();
  // The cheapest option usually ends the search.
  std::iter_swap(options.begin(), std::ranges::min_element(options, {}, &PieceOption::cost));
  options_.push_back(std::move(options));
  choices_.emplace_back();

  Search search{.pending_pieces = 1U << new_piece};
  search.displacements[new_piece].cost = 0;
  while (search.pending_pieces != 0) {
    const size_t piece = std::countr_zero(search.pending_pieces);
    search.pending_pieces &= search.pending_pieces - 1;
    for (const PieceOption& option : options_[piece]) {
      const int64_t cost = search.displacements[piece].cost + option.cost;
      // The earlier choices are optimal, so continuing a path never makes it cheaper.
      if (cost >= search.end.cost) continue;
      TryOption({.cost = cost, .piece = piece, .option = &option}, search);
    }
  }
  for (Step step = search.end; step.option != nullptr; step = search.displacements[step.piece]) {
    choices_[step.piece] = *step.option;
    chosen_racks_[step.piece] = step.option->rack;
  }
}

void PieceMatcher::TryOption(const Step& step, Search& search) const {
  const PieceOption& option = *step.option;
  if (option.rack == kNoRack) {
    search.end = step;
    return;
  }
  uint32_t rack_pieces = 0;
  for (size_t piece = 0; piece < chosen_racks_.size(); ++piece) {
    rack_pieces |= static_cast<uint32_t>(chosen_racks_[piece] == option.rack) << piece;
  }
  uint32_t conflicting_pieces = 0;
  const bool may_conflict = option.node != kNoNode || option.is_exclusive;
  for (uint32_t mask = may_conflict ? rack_pieces : 0; mask != 0; mask &= mask - 1) {
    const size_t piece = std::countr_zero(mask);
    if ((option.node != kNoNode && choices_[piece].node == option.node) ||
        (option.is_exclusive && choices_[piece].is_exclusive)) {
      conflicting_pieces = 1U << piece;
    }
  }
  const int rack_piece_count = std::popcount(rack_pieces) + fixed_->CountPieces(option.rack);
  const int64_t end_cost =
      step.cost + (rack_piece_count < kPreferredPiecesPerRack ? 0 : crowding_cost_);
  if (conflicting_pieces == 0 &&
      rack_piece_count < CountRackSlots(fixed_->topology(), option.rack, max_pieces_per_rack_) &&
      end_cost < search.end.cost) {
    search.end = {.cost = end_cost, .piece = step.piece, .option = &option};
  }
  const uint32_t displaceable =
      (conflicting_pieces != 0 ? conflicting_pieces : rack_pieces) & ~(1U << step.piece);
  for (uint32_t mask = displaceable; mask != 0; mask &= mask - 1) {
    const size_t piece = std::countr_zero(mask);
    const int64_t cost = step.cost - choices_[piece].cost;
    if (cost >= search.displacements[piece].cost) continue;
    search.displacements[piece] = {.cost = cost, .piece = step.piece, .option = &option};
    search.pending_pieces |= 1U << piece;
  }
}

}  // namespace stripeline
