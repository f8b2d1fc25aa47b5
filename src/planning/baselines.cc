#include "planning/baselines.h"

#include <algorithm>

#include "planning/chain_builder.h"
#include "planning/encoder_ranking.h"

namespace stripeline {

std::vector<Chain> BuildRandomEncoderChains(StripeProblem& problem) {
  const Holder& encoder =
      *problem.holders_of(problem.random().DrawIndex(kStripeBlockCount)).front();
  return {BuildCentralChain(problem, encoder)};
}

std::vector<Chain> BuildCheapestEncoderChains(const StripeProblem& problem) {
  const EncoderCandidates candidates = ListEncoderCandidates(problem);
  return {BuildCentralChain(problem, *FindCheapestEncoder(candidates).encoder)};
}

std::vector<Chain> BuildNaiveChains(StripeProblem& problem) {
  std::vector<Chain> chains;
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    Chain& chain = chains.emplace_back(
        Chain{.rows = static_cast<RowMask>(1U << row), .end = problem.max_length()});
    InputMask missing = kAllInputs;
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      if (!HasBit(missing, input)) continue;
      const auto holders = problem.holders_of(input);
      const Holder& holder = *holders[problem.random().DrawIndex(holders.size())];
      chain.hops.push_back(
          {.node = holder.node, .local_inputs = static_cast<InputMask>(holder.inputs & missing)});
      missing &= ~holder.inputs;
    }
    problem.random().Shuffle(chain.hops);
  }
  return chains;
}

}  // namespace stripeline
