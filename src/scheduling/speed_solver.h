#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "scheduling/link_ledger.h"

namespace stripeline {

struct SpeedRequest {
  std::span<const LinkDemand> demand;
  double weight =
      0;  // Zero fixes the speed at `max_plans_per_s`; Solve() then returns zero for it.
  double max_plans_per_s = 0;
};

// Divides the budgets among transfers by weighted proportional fairness: maximizes the sum of
// weight x log(speed). It runs coordinate descent on the links' dual prices, starting from those of
// the previous call.
class SpeedSolver {
 public:
  // Returns a speed for each of `requests`; together they fit every budget of `ledger`. Where a
  // budget cannot hold all allowances, later requests get zero. Takes time linear in the demands.
  std::vector<double> Solve(const LinkLedger& ledger, std::span<const SpeedRequest> requests);

 private:
  struct LinkState {
    double price = 0;
    double allowance = 0;
    double capacity = 0;  // The budget less the allowances.
    double load = 0;      // Of the weighted requests at their highest speeds.
    double fixed_load = 0;
    uint32_t first_term = 0;
    uint32_t term_count = 0;
  };

  // One request's use of a link.
  struct Term {
    uint32_t request = 0;
    float paced_bytes = 0;
  };

  struct RequestState {
    double weight = 0;      // Zero if the request is left out.
    double path_price = 1;  // The speed is weight / this.
    double min_path_price = 0;
  };

  void CollectLinks(const LinkLedger& ledger, std::span<const SpeedRequest> requests);
  void CollectTerms(std::span<const SpeedRequest> requests);
  std::span<const Term> GetTerms(const LinkState& link) const;
  void AdjustPrice(LinkState& link);

  std::vector<LinkState> links_;  // By LinkId.
  std::vector<LinkId> used_links_;
  std::vector<LinkId> scarce_links_;  // Those that the requests could fill.
  std::vector<Term> terms_;
  std::vector<RequestState> requests_;
};

}  // namespace stripeline
