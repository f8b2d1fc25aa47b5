#include "planning/planner.h"

#include "planning/auto_planner.h"
#include "planning/baselines.h"
#include "planning/parallel_chains.h"
#include "planning/piece_placer.h"
#include "planning/stripe_problem.h"

namespace stripeline {

StripeBlocks GatherBlocks(const StripeGroup& group, std::span<const Block> blocks) {
  StripeBlocks members;
  for (size_t index = 0; index < kStripeBlockCount; ++index) {
    members[index] = blocks[group.blocks[index]];
  }
  return members;
}

absl::Status CheckContext(const PlanningContext& context, std::span<const NodeId> nodes) {
  const Topology& topology = *context.topology;
  if (topology.node_count() == 0 || context.prices.size() < topology.link_id_limit()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("planning needs nodes and a price for each link: node_count=%d "
                        "price_count=%d link_id_limit=%d",
                        topology.node_count(), context.prices.size(), topology.link_id_limit()));
  }
  for (const NodeId node : nodes) RETURN_IF_ERROR(topology.CheckNode(node));
  return absl::OkStatus();
}

absl::StatusOr<Plan> PlanStripe(Strategy strategy, const StripeBlocks& blocks,
                                const PlanningContext& context, uint64_t seed) {
  for (const Block& block : blocks) RETURN_IF_ERROR(CheckContext(context, block.holders));
  StripeProblem problem(blocks, context, UsesPrices(strategy), seed);
  RETURN_IF_ERROR(problem.CheckReadable());
  switch (strategy) {
    case Strategy::kCentral:
      return PlacePieces(problem, BuildRandomEncoderChains(problem));
    case Strategy::kChainNaive:
      return PlacePieces(problem, BuildNaiveChains(problem));
    case Strategy::kArchPipe:
      return PlacePieces(problem, BuildRowChains(problem));
    case Strategy::kEar:
    case Strategy::kCentralPriced:
      return PlacePieces(problem, BuildCheapestEncoderChains(problem));
    case Strategy::kAuto:
      break;
  }
  return PlanAuto(problem);
}

}  // namespace stripeline
