#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <span>

#include "coding/reed_solomon.h"
#include "planning/plan.h"
#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

// A decode costs one crossing for each further rack that it reads, so a stripe is cheapest to
// repair if it lies in this many *main racks*. See journal/repair-layouts.md.
inline constexpr size_t kMainRackCount = 5;
// One piece outside the main racks makes no repair more expensive: 3+3+3+3+1+1 and 3+3+3+2+2+1
// cost as much as 3+3+3+3+2.
inline constexpr int kFreeScatteredPieceCount = 1;

// Returns whether the rack's uplink is so far below the mean that decodes should not depend on it.
bool IsSlowRack(const Topology& topology, RackId rack);

// Returns whether a kEncode plan keeps `input` on a far slower node than its fastest holder.
bool IsSlowedBlock(const Plan& plan, size_t input, const Topology& topology);
int CountSlowedBlocks(const Plan& plan, const Topology& topology);

// The number of a stripe's pieces in each rack. Borrows `topology`.
class StripeLayout {
 public:
  struct RackCount {
    RackId rack = kNoRack;
    int piece_count = 0;
  };

  // Ignores each kNoNode in `nodes`.
  explicit StripeLayout(const Topology& topology, std::span<const NodeId> nodes = {});

  void AddPiece(RackId rack);
  int CountPieces(RackId rack) const;
  int GetMaxPieceCount() const;
  int CountSlowPieces() const;
  // Returns the pieces outside the main racks, which are the fullest ones that are not slow.
  int CountScatteredPieces() const;
  // Returns those beyond kFreeScatteredPieceCount, with one more piece in `added_rack`.
  int CountCostlyPieces(RackId added_rack) const;
  // Returns whether one more piece in `rack` is as good as one in `reference_rack`, both for the
  // cost of repair and for the margin after the loss of a rack.
  bool IsAsGoodAs(RackId rack, RackId reference_rack) const;

  std::span<const RackCount> racks() const { return racks_; }

 private:
  const Topology* topology_;
  absl::InlinedVector<RackCount, kStripePieceCount> racks_;
};

}  // namespace stripeline
