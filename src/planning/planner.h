#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>

#include "base/status.h"
#include "planning/plan.h"
#include "planning/strategy.h"
#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

using StripeBlocks = std::array<Block, kStripeBlockCount>;

// Returns the members of `group` from the array that its indexes refer to.
StripeBlocks GatherBlocks(const StripeGroup& group, std::span<const Block> blocks);

// What the planner knows besides the blocks. Borrowed for the duration of a call.
struct PlanningContext {
  // Dead nodes are never used. New pieces go only to nodes for which CanStore() holds, so lower
  // NodeState::free_bytes by the bytes reserved for stripes in flight.
  const Topology* topology = nullptr;
  // Indexed by LinkId. See LinkPrices.
  std::span<const double> prices;
  // The cost of each second that the stripe needs on its busiest node link at that link's cap.
  // BatchSolution::peak_weight goes with the batch's prices; 1 minimizes the time of a single
  // stripe.
  double peak_weight = 1.0;
  int max_pieces_per_rack = kMaxPiecesPerRack;
  // Whether a crossing or a slower replica is preferred to more than kPreferredPiecesPerRack in a
  // rack. Batch::keeps_rack_margin goes with the batch's stripes.
  bool keeps_rack_margin = false;
  // The duration of the whole batch: BatchSolution::makespan_s of its first solution. Keeps a plan
  // from holding a slow link for a large part of that time.
  double makespan_s = std::numeric_limits<double>::infinity();
  // By NodeId, or empty: how many times as long as its rates imply a chain through the node takes.
  // Such a node is kept out of the chain that holds uplinks.
  std::span<const float> node_slowdowns;
};

// Returns InvalidArgument unless `context` has nodes, a price for each link and all of `nodes`.
absl::Status CheckContext(const PlanningContext& context, std::span<const NodeId> nodes);

// Returns a valid kEncode plan for `blocks`. A pure function of its arguments that usually takes
// constant time, so call it at admission, with current prices, to bind sources and parity nodes
// late. `seed` breaks ties and decides every choice of a link-blind strategy.
//
// Returns Unavailable if a block has no live holder, or ResourceExhausted with the cause if the
// live nodes with free space cannot hold the 14 pieces.
absl::StatusOr<Plan> PlanStripe(Strategy strategy, const StripeBlocks& blocks,
                                const PlanningContext& context, uint64_t seed);

}  // namespace stripeline
