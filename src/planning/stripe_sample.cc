#include "planning/stripe_sample.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "pricing/link_prices.h"

namespace stripeline {
namespace {

// Keeps a rack that customers fill from taking the whole sample.
constexpr double kMaxRateRatio = 16;

RackId GetSourceRack(const StripeGroup& stripe) {
  return stripe.source_rack == kNoRack ? 0 : stripe.source_rack;
}

// Returns the relative time of one stripe for each source rack.
std::vector<double> ComputeStripeTimes(size_t rack_count, std::span<const double> link_rates) {
  std::vector<double> times(rack_count);
  for (RackId rack = 0; rack < rack_count; ++rack) {
    times[rack] = 1 / GetPricedRate(link_rates, GetUplinkOut(rack));
  }
  const double max_time = kMaxRateRatio * std::ranges::min(times);
  for (double& time : times) time = std::min(time, max_time);
  return times;
}

}  // namespace

std::vector<SampledStripe> SampleStripes(std::span<const StripeGroup> stripes,
                                         std::span<const double> link_rates, size_t sample_size) {
  if (stripes.empty()) return {};
  std::vector<std::vector<size_t>> rack_stripes;
  for (size_t index = 0; index < stripes.size(); ++index) {
    const RackId rack = GetSourceRack(stripes[index]);
    if (rack >= rack_stripes.size()) rack_stripes.resize(rack + 1);
    rack_stripes[rack].push_back(index);
  }
  const std::vector<double> times = ComputeStripeTimes(rack_stripes.size(), link_rates);
  double total_time = 0;
  for (const StripeGroup& stripe : stripes) total_time += times[GetSourceRack(stripe)];

  // Takes evenly spaced points of the stripes' concatenated times, and orders them by the golden
  // ratio sequence, which spreads any range of points evenly.
  const double spacing = total_time / static_cast<double>(sample_size);
  std::vector<std::pair<double, SampledStripe>> draws;
  double time_to_next = spacing / 2;
  for (RackId rack = 0; rack < rack_stripes.size(); ++rack) {
    for (const size_t index : rack_stripes[rack]) {
      for (time_to_next -= times[rack]; time_to_next < 0; time_to_next += spacing) {
        draws.emplace_back(std::fmod(static_cast<double>(draws.size()) * std::numbers::phi, 1.0),
                           SampledStripe{.index = index, .weight = spacing / times[rack]});
      }
    }
  }
  std::ranges::sort(draws, {}, &std::pair<double, SampledStripe>::first);
  std::vector<SampledStripe> sample;
  sample.reserve(draws.size());
  for (const auto& [position, draw] : draws) sample.push_back(draw);
  return sample;
}

}  // namespace stripeline
