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

absl::StatusOr<Plan> PlanStripe(Strategy strategy, const StripeBlocks& blocks,
                                const PlanningContext& context, uint64_t seed) {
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
