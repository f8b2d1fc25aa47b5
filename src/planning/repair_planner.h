#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/status.h"
#include "planning/plan.h"
#include "planning/planner.h"

namespace stripeline {

// Outside a batch, take PlanningContext::prices from ComputeIdlePrices().

struct StripePiece {
  uint64_t length = 0;
  NodeId node = kNoNode;  // kNoNode if the piece is lost or corrupt.
  bool is_source = true;  // If false, the piece occupies its node but is not read.
};
using StripePieces = std::array<StripePiece, kStripePieceCount>;

// Returns a node outside `excluded` for piece `piece_index` that keeps the stripe's placement valid
// among the other pieces of `pieces`, or ResourceExhausted with the cause. Keeps the stripe in few
// racks. A parity shares a rack with another only if no other rack has room.
absl::StatusOr<NodeId> ChoosePieceNode(const StripePieces& pieces, uint8_t piece_index,
                                       std::span<const NodeId> excluded,
                                       const PlanningContext& context, uint64_t seed);

// Returns a kDecode plan that rebuilds the pieces `targets` (one to four) from ten pieces on
// live nodes, and stores them outside `excluded` as ChoosePieceNode() would. Chooses sources and
// destinations together, for the fewest crossings unless an uplink is several times as expensive.
//
// Returns InvalidArgument for a bad or repeated target, Unavailable if fewer than ten other pieces
// are on live nodes, or ResourceExhausted if no node can store a target.
absl::StatusOr<Plan> PlanPieceRepair(const StripePieces& pieces, std::span<const uint8_t> targets,
                                     std::span<const NodeId> excluded,
                                     const PlanningContext& context, uint64_t seed);

// Returns a kCopy plan that copies a replica or piece from its cheapest live holder to
// `destinations`, which come from ReplicaPlacer::ChooseReplacement() or ChoosePieceNode().
//
// Returns Unavailable if no holder is alive, or InvalidArgument if a destination is a holder.
absl::StatusOr<Plan> PlanCopy(const Block& block, std::span<const NodeId> destinations,
                              const PlanningContext& context);

// Returns a plan that sums `length` bytes from each of `holders` in one chain, and stores the sum
// on `destination`, which may be a holder. Its kind is kCopy, and each holder's part counts as the
// one input, so it gives the flows and link bytes but is not valid for ValidatePlan().
Plan PlanSalvage(uint64_t length, std::span<const NodeId> holders, NodeId destination,
                 const Topology& topology);

}  // namespace stripeline
