#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "scheduling/link_ledger.h"
#include "scheduling/link_set.h"

namespace stripeline {

// One attempt whose speed the solver may change.
struct SpeedRequest {
  std::span<const LinkDemand> demand;
  double weight = 0;
  double current_speed = 0;  // Zero if the attempt holds neither rates nor allowances yet.
  double max_speed = 0;
};

// Divides link capacity among attempts by weighted proportional fairness: maximizes the sum of
// weight x log(speed) within the budgets. It runs coordinate descent on the links' dual prices,
// starting from those of the previous call. The result is advice; the ledger enforces the budgets.
class SpeedSolver {
 public:
  // `ledger` must outlive the solver.
  explicit SpeedSolver(const LinkLedger& ledger) : ledger_(&ledger) {}

  // Returns a speed for each of `requests`, counting what `ending` holds as free. Takes time linear
  // in the total size of the demands.
  std::vector<double> Solve(std::span<const SpeedRequest> requests,
                            std::span<const SpeedRequest> ending);

  // Whether the latest solution uses nearly all of `link`.
  bool IsSaturated(LinkId link) const;

 private:
  struct LinkState {
    double price = 0;
    double capacity = 0;  // What the requests can have together.
    double load = 0;      // What they have at the current prices.
    uint32_t first_term = 0;
    uint32_t term_count = 0;
  };

  // One request's use of a link.
  struct Term {
    uint32_t request = 0;
    float paced_bytes = 0;
  };

  void CollectLinks(std::span<const SpeedRequest> requests, std::span<const SpeedRequest> ending);
  void CollectTerms(std::span<const SpeedRequest> requests);
  void AdjustPrice(LinkState& link);

  const LinkLedger* ledger_;
  std::vector<LinkState> links_;  // By LinkId.
  LinkSet used_links_;
  std::vector<LinkId> scarce_links_;  // Those that the requests could fill.
  std::vector<Term> terms_;
  std::vector<double> weights_;
  std::vector<double> path_prices_;  // By request: its speed is weight / this.
  std::vector<double> min_path_prices_;
};

}  // namespace stripeline
