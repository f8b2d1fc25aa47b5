#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "pricing/link_prices.h"
#include "topology/topology.h"

namespace stripeline {

// Finds link prices by multiplicative weights. In each step the caller plans one work item at
// prices() and reports its load. A link's price grows exponentially with the time that its load
// needs, so the plans converge to the assignment with the smallest makespan, and the prices to the
// dual solution of that linear program: links with slack end at a small floor.
//
// `topology` and `link_rates` must outlive the solver. Not thread-safe.
class PriceSolver {
 public:
  // `step_count` is the number of steps that the caller will take.
  PriceSolver(const Topology& topology, std::span<const double> link_rates, size_t step_count);

  const LinkPrices& prices() const { return prices_; }

  // Takes one step, in which `loads` counts `weight` times. Each link may appear once.
  void AddLoad(std::span<const LinkBytes> loads, double weight = 1);

  // Returns the mean prices of the second half of the steps, which removes the noise of single
  // steps.
  LinkPrices GetAveragePrices() const;

  // Returns a lower bound on the makespan of all steps, estimated from those taken so far.
  double GetMakespanBound() const {
    return step_makespan_s_ > 0 ? step_makespan_s_ * static_cast<double>(step_count_)
                                : kUnlimitedRate;
  }

  // Returns the fraction of the total price x rate that the floor puts on each link.
  double GetFloorWeight() const;

 private:
  void NormalizePrices();

  const Topology* topology_;
  std::span<const double> link_rates_;
  size_t step_count_;
  size_t step_ = 0;
  // A running mean of price x bytes per step: a lower bound on the makespan per step.
  double mean_step_cost_ = 0;
  // The best such bound so far, which scales the steps.
  double step_makespan_s_ = 0;
  LinkPrices floor_prices_;
  LinkPrices weights_;  // Prices without the floor.
  LinkPrices prices_;
  LinkPrices price_sums_;
  size_t price_sum_count_ = 0;
};

}  // namespace stripeline
