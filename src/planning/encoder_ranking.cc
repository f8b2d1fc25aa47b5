#include "planning/encoder_ranking.h"

#include <algorithm>
#include <array>
#include <bit>

namespace stripeline {
namespace {

using InputPrices = std::array<double, kStripeBlockCount>;

double SumCosts(const StripeProblem& problem, InputMask inputs, const InputPrices& prices) {
  double cost = 0;
  for (uint32_t mask = inputs; mask != 0; mask &= mask - 1) {
    const size_t input = std::countr_zero(mask);
    cost += static_cast<double>(problem.length(input)) * prices[input];
  }
  return cost;
}

// `exit_prices` holds the lowest price at which each input leaves any rack.
EncoderCandidate EvaluateRack(const StripeProblem& problem, const HolderRack& rack,
                              const InputPrices& exit_prices) {
  const CostModel& costs = problem.costs();
  // The price at which each input reaches the rack's switch.
  InputPrices prices = exit_prices;
  for (double& price : prices) price += costs.GetPrice(GetUplinkIn(rack.rack));
  absl::InlinedVector<const Holder*, kMaxHolderCount> encoders;
  double slowdown = 1;
  for (const Holder& holder : problem.holders()) {
    if (holder.rack != rack.rack) continue;
    slowdown = std::max(slowdown, costs.GetSlowdown(holder.node));
    encoders.push_back(&holder);
    for (uint32_t mask = holder.inputs; mask != 0; mask &= mask - 1) {
      double& price = prices[std::countr_zero(mask)];
      price = std::min(price, holder.send_price);
    }
  }
  const InputMask missing = kAllInputs & ~rack.inputs;
  EncoderCandidate candidate{.rack_inputs = rack.inputs,
                             .can_store_parity = problem.CanStoreParity(rack.rack),
                             .slowdown = slowdown,
                             .import_cost = SumCosts(problem, missing, prices),
                             .total_cost = kUnlimitedRate};
  const auto length = static_cast<double>(problem.max_length());
  const double out_bytes = length * (kStripeParityCount - (candidate.can_store_parity ? 1 : 0));
  const double missing_bytes = problem.SumLengths(missing);
  const double uplink_peak_s =
      std::max(missing_bytes * costs.GetSecondsPerByte(GetUplinkIn(rack.rack)),
               out_bytes * costs.GetSecondsPerByte(GetUplinkOut(rack.rack)));
  const double exit_price = slowdown * (costs.GetPrice(GetUplinkOut(rack.rack)) +
                                        problem.destinations().GetTypicalPrice());
  for (const Holder* encoder : encoders) {
    const InputMask local_feeds = rack.inputs & ~encoder->inputs;
    const double in_bytes = missing_bytes + problem.SumLengths(local_feeds);
    const LinkId in_link = GetNodeInLink(encoder->node);
    const double peak_s =
        std::max({uplink_peak_s, in_bytes * costs.GetSecondsPerByte(in_link),
                  out_bytes * costs.GetSecondsPerByte(GetNodeOutLink(encoder->node))});
    const double cost = candidate.import_cost + SumCosts(problem, local_feeds, prices) +
                        (in_bytes * costs.GetPrice(in_link)) +
                        (problem.SumLengths(encoder->inputs) * costs.GetDiskPrice(encoder->node)) +
                        (out_bytes * (costs.GetPrice(GetNodeOutLink(encoder->node)) + exit_price)) +
                        costs.GetPeakCost(peak_s);
    if (candidate.encoder == nullptr || cost < candidate.total_cost) {
      candidate.total_cost = cost;
      candidate.encoder = encoder;
    }
  }
  return candidate;
}

}  // namespace

EncoderCandidates ListEncoderCandidates(const StripeProblem& problem) {
  InputPrices exit_prices{};
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    exit_prices[input] =
        std::ranges::min(problem.holders_of(input), {}, &Holder::exit_price)->exit_price;
  }
  EncoderCandidates candidates;
  for (const HolderRack& rack : problem.racks()) {
    candidates.push_back(EvaluateRack(problem, rack, exit_prices));
  }
  return candidates;
}

const EncoderCandidate& FindCheapestEncoder(const EncoderCandidates& candidates) {
  return *std::ranges::min_element(candidates, {}, &EncoderCandidate::total_cost);
}

}  // namespace stripeline
