#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "planning/destination_chooser.h"
#include "planning/repair_planner.h"
#include "planning/stripe_layout.h"

namespace stripeline {

// Chooses the nodes for some pieces of a stripe, the *targets*, such that the stripe stays cheap to
// repair and keeps its margin after the loss of a rack. Borrows its arguments.
class ReplacementPlacer {
 public:
  struct Placement {
    absl::InlinedVector<NodeId, kStripeParityCount> nodes;  // By target.
    double cost = 0;  // Price x bytes of the deliveries, plus penalties for the layout.
  };

  // The nodes of the targets in `pieces` are ignored.
  ReplacementPlacer(const StripePieces& pieces, std::span<const uint8_t> targets,
                    std::span<const NodeId> excluded, const CostModel& costs, uint64_t seed);

  // The price of a typical uplink of the stripe. Each byte between racks costs that much more, so
  // that a small difference between prices does not pay for a further crossing.
  double crossing_price() const { return crossing_price_; }

  // Returns the cheapest placement of targets that are sent from `source_rack`, which may be
  // kNoRack, or ResourceExhausted with the cause.
  absl::StatusOr<Placement> PlaceTargets(RackId source_rack);

 private:
  // Returns the first cached node of `rack` that holds no piece, if the rack can take the piece.
  PricedNode FindNode(RackId rack, uint8_t target, const PieceOccupancy& occupancy);
  double GetPrice(const PricedNode& node, uint8_t target, RackId source_rack,
                  const StripeLayout& layout) const;
  PricedNode ChooseNode(uint8_t target, RackId source_rack, const PieceOccupancy& occupancy,
                        const StripeLayout& layout);

  const StripePieces& pieces_;
  std::span<const uint8_t> targets_;
  const CostModel& costs_;
  DestinationChooser destinations_;
  PieceOccupancy occupancy_;
  StripeLayout layout_;
  double crossing_price_ = 0;
  uint64_t max_length_ = 0;
  std::vector<RackId> new_racks_;  // The cheapest ones without a piece.
  absl::flat_hash_map<RackId, DestinationChooser::PricedNodes> rack_nodes_;
};

}  // namespace stripeline
