#include "striping/refinement.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "placement/random.h"
#include "striping/crossing_estimator.h"

namespace stripeline {
namespace {

// journal/stripe-building.md has the measurements behind these constants.

// A larger batch is searched in parts, each of which is an even sample of it.
constexpr size_t kMaxPartSize = 2048;
constexpr double kMinGainFraction = 0.02;
// An uplink's price is this power of its time, plus the minimum.
constexpr double kPriceExponent = 16;
constexpr double kMinPrice = 0.05;
constexpr int kWarmUpSweepCount = 4;
constexpr size_t kProposalsPerStripe = 16;
// The search goes on while it saves this long for each proposal, several times its CPU time.
constexpr double kMinSavingPerProposalSeconds = 6e-6;
constexpr size_t kMaxSweepCount = 64;
// About a minute for the whole batch.
constexpr size_t kMaxProposalCount = 50'000'000;
constexpr size_t kMaxScanCount = 64;
// Against 1 for each core rack of the other stripe that holds the member.
constexpr double kCostlyMemberScore = 0.5;

class Refiner {
 public:
  Refiner(const LocalityInput& input, std::span<const StripeGroup> groups)
      : input_(input),
        random_(input.options().seed),
        estimator_(input, prices_),
        stripes_(groups.size()),
        estimates_(groups.size()),
        rack_entries_(rack_count()),
        out_bytes_(rack_count()),
        in_bytes_(rack_count()) {
    for (size_t position = 0; position < groups.size() * kStripeBlockCount; ++position) {
      const BlockIndex index =
          groups[position / kStripeBlockCount].blocks[position % kStripeBlockCount];
      RackBlock& block = GetBlock(position) = MakeRackBlock(input, index);
      block.index = static_cast<BlockIndex>(position);
      batch_indexes_.push_back(index);
      positions_.push_back(position);
      for (const RackId rack : block.racks) rack_entries_[rack].push_back(block);
    }
    for (std::vector<RackBlock>& entries : rack_entries_) {
      random_.Shuffle(entries);
      std::ranges::sort(entries, {}, &RackBlock::length);
    }
    prices_.racks_by_in_price.resize(rack_count());
    std::iota(prices_.racks_by_in_price.begin(), prices_.racks_by_in_price.end(), 0);
    prices_.out.assign(rack_count(), 1);
    prices_.in.assign(rack_count(), 1);
  }

  // Returns the predicted time as a fraction of that before.
  double Search(size_t max_sweep_count) {
    for (int sweep = 0; sweep < kWarmUpSweepCount; ++sweep) Sweep(0);
    const double initial_s = time_s_;
    const double min_saving_s =
        kMinSavingPerProposalSeconds * kProposalsPerStripe * static_cast<double>(stripes_.size());
    for (size_t sweep = 0; sweep < max_sweep_count; sweep += 2) {
      const double previous_s = time_s_;
      Sweep(kProposalsPerStripe);
      Sweep(kProposalsPerStripe);
      if (previous_s - time_s_ < 2 * min_saving_s) break;
    }
    return time_s_ / initial_s;
  }

  StripeGroup GetGroup(size_t stripe) const {
    const CoreRacks& cores = estimates_[stripe].cores;
    StripeGroup group{.source_rack = cores.source, .alternate_rack = cores.partner};
    std::ranges::transform(stripes_[stripe], group.blocks.begin(),
                           [&](const RackBlock& block) { return batch_indexes_[block.index]; });
    return group;
  }

 private:
  struct Replacement {
    size_t stripe = 0;
    StripeEstimate estimate;
  };

  size_t rack_count() const { return input_.topology().rack_count(); }

  RackBlock& GetBlock(size_t position) {
    return stripes_[position / kStripeBlockCount][position % kStripeBlockCount];
  }

  void Sweep(size_t proposal_count) {
    std::vector<size_t> order(stripes_.size());
    std::iota(order.begin(), order.end(), 0);
    random_.Shuffle(order);
    for (const size_t stripe : order) {
      std::ranges::sort(prices_.racks_by_in_price, {},
                        [&](RackId rack) { return prices_.in[rack]; });
      prices_.marginal_in = prices_.in[prices_.racks_by_in_price[kStripeParityCount - 1]];
      Replacement replacement = Estimate(stripe);
      double cost = estimator_.GetCost(replacement.estimate);
      if (time_s_ == 0) {
        Replace(replacement);
      } else {
        ReplaceIfCheaper({&replacement, 1}, 0);
      }
      for (size_t count = 0; count < proposal_count; ++count) {
        if (TryExchange(stripe, cost)) cost = estimator_.GetCost(Estimate(stripe).estimate);
      }
    }
    NormalizePrices();
  }

  Replacement Estimate(size_t stripe) {
    return {.stripe = stripe, .estimate = estimator_.EstimateStripe(stripes_[stripe])};
  }

  // The objective is the sum over the uplinks of the integral of the price over the load, plus the
  // extra costs. Decisions by price alone overshoot on slow uplinks. A `tolerance` above zero
  // accepts the noise from choosing the parity racks again.
  bool ReplaceIfCheaper(std::span<Replacement> replacements, double tolerance) {
    double change = 0;
    for (Replacement& replacement : replacements) change += Replace(replacement);
    if (change < tolerance) return true;
    for (Replacement& replacement : replacements) Replace(replacement);
    return false;
  }

  // Exchanges the two estimates, and returns the change of the objective.
  double Replace(Replacement& replacement) {
    std::swap(estimates_[replacement.stripe], replacement.estimate);
    const double change = AddLoad(estimates_[replacement.stripe], 1);
    return change + AddLoad(replacement.estimate, -1);
  }

  double AddLoad(const StripeEstimate& estimate, double sign) {
    double change = sign * estimate.extra_cost;
    const auto add = [&](double added_bytes, double rate, double& bytes, double& price) {
      const auto integrate = [&] {
        return bytes * (kMinPrice + ((price - kMinPrice) / (kPriceExponent + 1)));
      };
      change -= integrate();
      bytes += added_bytes;
      price = ComputePrice(bytes, rate);
      change += integrate();
    };
    for (const auto& [source, destination, bytes] : estimate.crossings) {
      add(sign * bytes, input_.source_rate(source), out_bytes_[source], prices_.out[source]);
      add(sign * bytes, input_.receive_rate(destination), in_bytes_[destination],
          prices_.in[destination]);
    }
    return change;
  }

  double ComputePrice(double bytes, double rate) const {
    if (time_s_ == 0) return 1 + (1e-6 * bytes / rate);
    return kMinPrice + std::pow(bytes / rate / price_time_s_, kPriceExponent);
  }

  // Sets `time_s_` to a smooth maximum of the uplinks' times, and their mean price to 1.
  void NormalizePrices() {
    double total_rate = 0;
    double priced_rate = 0;
    double priced_bytes = 0;
    const auto add_link = [&](double bytes, double rate) {
      const double price = std::pow(bytes / rate, kPriceExponent);
      total_rate += rate;
      priced_rate += price * rate;
      priced_bytes += price * bytes;
    };
    for (RackId rack = 0; rack < rack_count(); ++rack) {
      add_link(out_bytes_[rack], input_.source_rate(rack));
      add_link(in_bytes_[rack], input_.receive_rate(rack));
    }
    time_s_ = priced_bytes / priced_rate;
    price_time_s_ = std::pow(priced_rate / total_rate, 1 / kPriceExponent);
    for (RackId rack = 0; rack < rack_count(); ++rack) {
      prices_.out[rack] = ComputePrice(out_bytes_[rack], input_.source_rate(rack));
      prices_.in[rack] = ComputePrice(in_bytes_[rack], input_.receive_rate(rack));
    }
  }

  // Returns the position of a block in a core rack of `stripe` whose length is near a member's, if
  // possible one that is also in its other rack.
  size_t DrawIncomingPosition(size_t stripe) {
    const StripeEstimate& estimate = estimates_[stripe];
    const std::vector<RackBlock>& entries = rack_entries_[estimate.cores.source];
    const auto equal = std::ranges::equal_range(
        entries, stripes_[stripe][random_.DrawIndex(kStripeBlockCount)].length, {},
        &RackBlock::length);
    const size_t offset = static_cast<size_t>(equal.begin() - entries.begin()) +
                          random_.DrawIndex(equal.size() + kMaxScanCount);
    const size_t first = std::min(offset - std::min(offset, kMaxScanCount / 2), entries.size() - 1);
    const std::span scanned =
        std::span(entries).subspan(first, std::min(kMaxScanCount, entries.size() - first));
    const bool needs_second = estimate.cores.partner != kNoRack || random_.DrawIndex(2) == 0;
    const auto entry = std::ranges::find_if(scanned, [&](const RackBlock& block) {
      return !needs_second || block.racks.Contains(estimate.second_rack);
    });
    return positions_[(entry == scanned.end() ? scanned.front() : *entry).index];
  }

  // Returns the position of the member of `stripe` that best replaces the block at `position`.
  size_t ChooseOutgoingPosition(size_t stripe, size_t position) {
    const CoreRacks& cores = estimates_[position / kStripeBlockCount].cores;
    const double length = GetBlock(position).length;
    std::array<double, kStripeBlockCount> scores{};
    for (size_t member = 0; member < kStripeBlockCount; ++member) {
      const RackBlock& block = stripes_[stripe][member];
      scores[member] = static_cast<double>(std::ranges::count_if(
                           block.racks, [&](RackId rack) { return cores.Contains(rack); })) +
                       (kCostlyMemberScore * ((estimates_[stripe].costly_members >> member) & 1U)) +
                       (std::min(block.length, length) / std::max({block.length, length, 1.0})) +
                       random_.DrawFraction();
    }
    return (stripe * kStripeBlockCount) + (std::ranges::max_element(scores) - scores.begin());
  }

  // `cost` is the lowest cost of `stripe` at the current prices.
  bool TryExchange(size_t stripe, double cost) {
    const size_t incoming = DrawIncomingPosition(stripe);
    const size_t other = incoming / kStripeBlockCount;
    if (other == stripe) return false;
    const size_t outgoing = ChooseOutgoingPosition(stripe, incoming);
    const auto exchange = [&] {
      std::swap(GetBlock(incoming), GetBlock(outgoing));
      std::swap(positions_[GetBlock(incoming).index], positions_[GetBlock(outgoing).index]);
    };
    exchange();
    std::array<Replacement, 2> replacements = {Estimate(stripe)};
    double gain = cost - estimator_.GetCost(replacements[0].estimate);
    if (gain > 1) replacements[1] = Estimate(other);
    exchange();
    if (gain <= 1) return false;
    gain +=
        estimator_.GetCost(Estimate(other).estimate) - estimator_.GetCost(replacements[1].estimate);
    if (gain <= 1 || !ReplaceIfCheaper(replacements, GetBlock(incoming).length)) return false;
    exchange();
    return true;
  }

  const LocalityInput& input_;
  SeededRandom random_;
  UplinkPrices prices_;
  CrossingEstimator estimator_;
  // RackBlock::index is the block's first position: its stripe x 10 + its member index.
  std::vector<RackStripe> stripes_;
  std::vector<StripeEstimate> estimates_;
  std::vector<BlockIndex> batch_indexes_;             // By RackBlock::index.
  std::vector<size_t> positions_;                     // By RackBlock::index.
  std::vector<std::vector<RackBlock>> rack_entries_;  // The blocks of each rack, by length.
  std::vector<double> out_bytes_;
  std::vector<double> in_bytes_;
  double time_s_ = 0;
  double price_time_s_ = 0;  // The time of an uplink whose price is 1.
};

// A part lies in one metadata group. Those of the largest group come first.
std::vector<std::vector<StripeGroup>> SplitIntoParts(const LocalityInput& input,
                                                     std::span<const StripeGroup> stripes) {
  std::vector<std::vector<StripeGroup>> group_stripes;
  for (const StripeGroup& stripe : stripes) {
    const size_t group = input.block(stripe.blocks.front()).group;
    if (group >= group_stripes.size()) group_stripes.resize(group + 1);
    group_stripes[group].push_back(stripe);
  }
  std::ranges::sort(group_stripes, std::greater(), &std::vector<StripeGroup>::size);
  std::vector<std::vector<StripeGroup>> parts;
  for (const std::vector<StripeGroup>& members : group_stripes) {
    const size_t first_part = parts.size();
    const size_t part_count = (members.size() + kMaxPartSize - 1) / kMaxPartSize;
    parts.resize(first_part + part_count);
    for (size_t index = 0; index < members.size(); ++index) {
      parts[first_part + (index % part_count)].push_back(members[index]);
    }
  }
  return parts;
}

}  // namespace

std::optional<std::vector<StripeGroup>> RefineStripes(const LocalityInput& input,
                                                      std::span<const StripeGroup> stripes) {
  if (stripes.empty()) return std::nullopt;
  const size_t max_sweep_count = std::clamp<size_t>(
      kMaxProposalCount / (kProposalsPerStripe * stripes.size()), 1, kMaxSweepCount);
  std::vector<StripeGroup> refined;
  for (const std::vector<StripeGroup>& groups : SplitIntoParts(input, stripes)) {
    Refiner refiner(input, groups);
    const double time_fraction = refiner.Search(max_sweep_count);
    if (refined.empty() && time_fraction > 1 - kMinGainFraction) return std::nullopt;
    for (size_t index = 0; index < groups.size(); ++index)
      refined.push_back(refiner.GetGroup(index));
  }
  return refined;
}

}  // namespace stripeline
