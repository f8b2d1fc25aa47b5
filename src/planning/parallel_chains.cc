#include "planning/parallel_chains.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "coding/checksum.h"
#include "planning/chain_builder.h"

namespace stripeline {
namespace {

// Holders whose prices per block differ by less than this factor are ordered at random.
constexpr double kOrderNoiseFactor = 1.5;

// Returns the holders, those that fold a block most cheaply first.
std::vector<const Holder*> DrawHolderOrder(StripeProblem& problem) {
  std::vector<std::pair<double, const Holder*>> keyed;
  for (const Holder& holder : problem.holders()) {
    const double noise = 1 + ((kOrderNoiseFactor - 1) * problem.random().DrawFraction());
    keyed.emplace_back(noise * holder.exit_price / std::popcount(holder.inputs), &holder);
  }
  std::ranges::sort(keyed);
  std::vector<const Holder*> holders;
  holders.reserve(keyed.size());
  for (const auto& [key, holder] : keyed) holders.push_back(holder);
  return holders;
}

// Makes `holder` a hop of the chain that lacks most of its inputs, if any does.
void JoinLeastCoveredChain(StripeProblem& problem, const Holder& holder,
                           std::span<ChainRequest> requests) {
  const size_t rotation = problem.random().DrawIndex(requests.size());
  const auto count_new_inputs = [&](const ChainRequest& request) {
    return std::popcount(static_cast<InputMask>(holder.inputs & ~request.hop_inputs));
  };
  ChainRequest* best = &requests[rotation];
  for (ChainRequest& request : requests) {
    if (count_new_inputs(request) > count_new_inputs(*best)) best = &request;
  }
  for (uint32_t mask = holder.inputs & ~best->hop_inputs; mask != 0; mask &= mask - 1) {
    best->sources[std::countr_zero(mask)] = holder.node;
  }
  best->hop_inputs |= holder.inputs;
}

// Builds the row chains one after another, and remembers which links they use.
class RowChainBuilder {
 public:
  explicit RowChainBuilder(const StripeProblem& problem)
      : problem_(problem), costs_(problem.costs()) {}

  Chain BuildNextChain(size_t row) {
    std::vector<RackVisit> visits;
    for (InputMask missing = kAllInputs; missing != 0; missing &= ~visits.back().inputs) {
      visits.push_back(ChooseRack(missing));
    }
    OrderVisits(visits);
    Chain chain{.rows = static_cast<RowMask>(1U << row), .end = problem_.max_length()};
    for (const RackVisit& visit : visits) {
      ++rack_use_counts_[visit.rack_index];
      for (InputMask missing = visit.inputs; missing != 0;
           missing &= ~chain.hops.back().local_inputs) {
        chain.hops.push_back(ChooseHop(GetRack(visit), missing));
      }
    }
    is_end_rack_[visits.back().rack_index] = true;
    return chain;
  }

 private:
  struct RackVisit {
    size_t rack_index = 0;  // In StripeProblem::racks().
    InputMask inputs = 0;
  };

  RackId GetRack(const RackVisit& visit) const { return problem_.racks()[visit.rack_index].rack; }

  double GetLoadedPrice(LinkId in_link, int use_count) const {
    return costs_.GetPrice(in_link) + costs_.GetPrice(GetReverseLink(in_link)) +
           (costs_.peak_weight() * costs_.GetSecondsPerByte(in_link) * (1 + use_count));
  }

  double GetHolderPrice(size_t index) const {
    return GetLoadedPrice(GetNodeInLink(problem_.holders()[index].node), node_use_counts_[index]);
  }

  // Returns the rack with the lowest price per missing input, counting its uplink and its nodes.
  RackVisit ChooseRack(InputMask missing) const {
    std::array<double, kMaxHolderCount> node_prices{};
    for (size_t index = 0; index < problem_.holders().size(); ++index) {
      const Holder& holder = problem_.holders()[index];
      if ((holder.inputs & missing) != 0) node_prices[holder.rack_index] += GetHolderPrice(index);
    }
    RackVisit best;
    double best_price = kUnlimitedRate;
    for (size_t index = 0; index < problem_.racks().size(); ++index) {
      const HolderRack& rack = problem_.racks()[index];
      const InputMask inputs = rack.inputs & missing;
      if (inputs == 0) continue;
      const double price =
          (GetLoadedPrice(GetUplinkIn(rack.rack), rack_use_counts_[index]) + node_prices[index]) /
          std::popcount(inputs);
      if (best.inputs == 0 || price < best_price) {
        best_price = price;
        best = {.rack_index = index, .inputs = inputs};
      }
    }
    return best;
  }

  // The last rack sends nothing if it keeps the parity, and the first receives nothing.
  void OrderVisits(std::vector<RackVisit>& visits) const {
    std::iter_swap(
        visits.end() - 1, std::ranges::max_element(visits, {}, [&](const RackVisit& visit) {
          return is_end_rack_[visit.rack_index] ? 0 : costs_.GetPrice(GetUplinkOut(GetRack(visit)));
        }));
    std::iter_swap(
        visits.begin(),
        std::ranges::max_element(visits.begin(), visits.end() - 1, {}, [&](const RackVisit& visit) {
          return costs_.GetPrice(GetUplinkIn(GetRack(visit)));
        }));
  }

  Hop ChooseHop(RackId rack, InputMask missing) {
    Hop best;
    size_t best_index = 0;
    double best_price = kUnlimitedRate;
    for (size_t index = 0; index < problem_.holders().size(); ++index) {
      const Holder& holder = problem_.holders()[index];
      const InputMask inputs = holder.inputs & missing;
      if (holder.rack != rack || inputs == 0) continue;
      const double price = GetHolderPrice(index) / std::popcount(inputs);
      if (best.local_inputs == 0 || price < best_price) {
        best_price = price;
        best_index = index;
        best = {.node = holder.node, .local_inputs = inputs};
      }
    }
    ++node_use_counts_[best_index];
    return best;
  }

  const StripeProblem& problem_;
  const CostModel& costs_;
  std::array<int, kMaxHolderCount> node_use_counts_{};
  std::array<int, kMaxHolderCount> rack_use_counts_{};
  std::array<bool, kMaxHolderCount> is_end_rack_{};
};

}  // namespace

std::vector<Chain> BuildRangeChains(StripeProblem& problem, size_t chain_count) {
  // Boundaries fall on checksum chunks, so that no chunk is read twice.
  const uint64_t length = problem.max_length();
  const uint64_t range_bytes = AlignUpToChunk((length + chain_count - 1) / chain_count);
  std::vector<ChainRequest> requests;
  uint64_t begin = 0;
  do {
    requests.push_back(
        {.begin = begin, .end = std::min(begin + range_bytes, length), .hop_inputs = 0});
    begin += range_bytes;
  } while (begin < length);

  for (const Holder* holder : DrawHolderOrder(problem))
    JoinLeastCoveredChain(problem, *holder, requests);
  std::vector<Chain> chains;
  for (ChainRequest& request : requests) {
    // An input whose holders are all hops of other chains arrives as a feed.
    for (uint32_t mask = kAllInputs & ~request.hop_inputs; mask != 0; mask &= mask - 1) {
      const size_t input = std::countr_zero(mask);
      request.sources[input] =
          std::ranges::min(problem.holders_of(input), {}, &Holder::exit_price)->node;
    }
    if (request.hop_inputs == 0) request.hop_inputs = kAllInputs;
    chains.push_back(BuildChain(problem, request).chain);
  }
  return chains;
}

std::vector<Chain> BuildRowChains(const StripeProblem& problem) {
  RowChainBuilder builder(problem);
  std::vector<Chain> chains;
  chains.reserve(kStripeParityCount);
  for (size_t row = 0; row < kStripeParityCount; ++row)
    chains.push_back(builder.BuildNextChain(row));
  return chains;
}

}  // namespace stripeline
