#include "pricing/price_solver.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace stripeline {
namespace {

// Over all steps, the price of a link with 10% slack falls by a factor of e^(0.1 x this) against a
// bottleneck's. See journal/pricing.md.
constexpr double kTotalExponent = 48;
// Limits one step's effect on a link that is slow compared with a single work item.
constexpr double kMaxStepExponent = 6;
// The sum of floor price x rate. The floor makes a plan avoid needless bytes on links with slack.
constexpr double kFloorFraction = 0.02;
constexpr size_t kNormalizationCount = 256;
// The running mean of the step cost spans this fraction of the steps.
constexpr double kCostWindowFraction = 1.0 / 16;
// Keeps a weight from underflowing and lets it recover within a few steps.
constexpr double kMinWeightToFloor = 0.3;

}  // namespace

PriceSolver::PriceSolver(const Topology& topology, std::span<const double> link_rates,
                         size_t step_count)
    : topology_(&topology),
      link_rates_(link_rates),
      step_count_(std::max<size_t>(step_count, 1)),
      floor_prices_(ComputeIdlePrices(topology, link_rates)),
      weights_(topology.link_id_limit()),
      prices_(topology.link_id_limit()),
      price_sums_(topology.link_id_limit()) {
  for (double& price : floor_prices_) price *= kFloorFraction;
  // Links of one kind start at the same price per byte, which is optimal if all are bottlenecks.
  std::array<double, kLinkKindCount> kind_rates{};
  for (const LinkId link : topology.links()) {
    if (link_rates[link] == kUnlimitedRate) continue;
    kind_rates[static_cast<size_t>(GetLinkKind(link))] += GetPricedRate(link_rates, link);
  }
  for (const LinkId link : topology.links()) {
    if (link_rates[link] == kUnlimitedRate) continue;
    weights_[link] = 1 / kind_rates[static_cast<size_t>(GetLinkKind(link))];
  }
  NormalizePrices();
}

void PriceSolver::AddLoad(std::span<const LinkBytes> loads, double weight) {
  double cost = 0;
  for (const LinkBytes& load : loads) cost += prices_[load.link] * static_cast<double>(load.bytes);
  cost *= weight;
  ++step_;
  const auto step_count = static_cast<double>(step_count_);
  const double window = std::max(step_count * kCostWindowFraction, 1.0);
  const auto step = static_cast<double>(step_);
  mean_step_cost_ += (cost - mean_step_cost_) / std::min(window, step);
  step_makespan_s_ = step <= window ? mean_step_cost_ : std::max(step_makespan_s_, mean_step_cost_);
  if (step_makespan_s_ <= 0) return;

  const double exponent_per_second = weight * kTotalExponent / (step_count * step_makespan_s_);
  for (const LinkBytes& load : loads) {
    const double seconds = static_cast<double>(load.bytes) / GetPricedRate(link_rates_, load.link);
    weights_[load.link] *= std::exp(std::min(exponent_per_second * seconds, kMaxStepExponent));
    prices_[load.link] = weights_[load.link] + floor_prices_[load.link];
  }
  if (step_ % std::max<size_t>(step_count_ / kNormalizationCount, 1) == 0) NormalizePrices();
}

void PriceSolver::NormalizePrices() {
  double total = 0;
  for (const LinkId link : topology_->links()) {
    if (weights_[link] > 0) total += weights_[link] * GetPricedRate(link_rates_, link);
  }
  const bool is_averaged = 2 * step_ > step_count_;
  for (const LinkId link : topology_->links()) {
    weights_[link] = std::max(weights_[link] * (1 - kFloorFraction) / total,
                              floor_prices_[link] * kMinWeightToFloor);
    prices_[link] = weights_[link] + floor_prices_[link];
    if (is_averaged) price_sums_[link] += prices_[link];
  }
  if (is_averaged) ++price_sum_count_;
}

LinkPrices PriceSolver::GetAveragePrices() const {
  if (price_sum_count_ == 0) return prices_;
  LinkPrices prices = price_sums_;
  for (double& price : prices) price /= static_cast<double>(price_sum_count_);
  return prices;
}

double PriceSolver::GetFloorWeight() const {
  return kFloorFraction / static_cast<double>(topology_->links().size());
}

}  // namespace stripeline
