#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "coding/reed_solomon.h"
#include "planning/destination_chooser.h"
#include "topology/topology.h"

namespace stripeline {

// One way to store a piece.
struct PieceOption {
  NodeId node = kNoNode;  // kNoNode takes a slot of the rack and leaves the node open.
  RackId rack = kNoRack;  // kNoRack leaves both open.
  int64_t cost = 0;
  // At most one piece takes such an option in each rack. Requires kNoNode.
  bool is_exclusive = false;
};

// Chooses one option for each piece at the lowest total cost, with distinct nodes and at most
// `max_pieces_per_rack` in a rack: a min-cost flow by successive shortest paths.
class PieceMatcher {
 public:
  static constexpr size_t kUsualOptionCount = 14;
  using Options = absl::InlinedVector<PieceOption, kUsualOptionCount>;

  // The pieces in `fixed`, which must outlive the matcher, take rack slots. A piece beyond
  // kPreferredPiecesPerRack in a rack costs `crowding_cost`.
  PieceMatcher(const PieceOccupancy& fixed, int max_pieces_per_rack, int64_t crowding_cost)
      : fixed_(&fixed), max_pieces_per_rack_(max_pieces_per_rack), crowding_cost_(crowding_cost) {
    chosen_racks_.fill(kNoRack);
  }

  // Adds the next piece, and may change the choices of earlier ones. One of `options` must have
  // kNoRack, and none a node of `fixed`.
  void AddPiece(Options options);

  size_t piece_count() const { return choices_.size(); }
  const PieceOption& GetChoice(size_t piece) const { return choices_[piece]; }

 private:
  // Piece `piece` takes `option`, at a total of `cost` for the path up to here.
  struct Step {
    int64_t cost = INT64_MAX;
    size_t piece = 0;
    const PieceOption* option = nullptr;
  };

  // The cheapest known paths from the new piece: to displacing each piece, and to a free slot.
  struct Search {
    std::array<Step, kStripePieceCount> displacements;
    Step end;
    uint32_t pending_pieces = 0;
  };

  void TryOption(const Step& step, Search& search) const;

  const PieceOccupancy* fixed_;
  int max_pieces_per_rack_;
  int64_t crowding_cost_;
  absl::InlinedVector<Options, kStripePieceCount> options_;
  absl::InlinedVector<PieceOption, kStripePieceCount> choices_;
  // The racks of `choices_`, in a fixed array that is searched without branches.
  std::array<RackId, kStripePieceCount> chosen_racks_{};
};

}  // namespace stripeline
