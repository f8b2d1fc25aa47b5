#pragma once

#include <optional>
#include <span>
#include <vector>

#include "planning/batch.h"
#include "scheduling/link_ledger.h"
#include "scheduling/link_set.h"

namespace stripeline {

// Prices each link by its *backlog*: the wire bytes that the rest of the batch puts on it. A price
// starts from the batch's solution, and rises exponentially with the time by which the link would
// finish after the others. So the bottleneck links finish together, whatever happens meanwhile.
class LinkPricer {
 public:
  // `topology` and `ledger` must outlive the pricer. `block_bytes` is the mean length of a parity.
  LinkPricer(const Topology& topology, const LinkLedger& ledger, BatchSolution solution,
             double block_bytes, std::optional<Duration> window);

  // Adds `weight` times the demand of a waiting plan to the backlog; a negative one removes it.
  void AddBacklog(std::span<const LinkDemand> demand, double weight);
  // Recomputes every price, in O(links). `running_bytes` is the backlog of the admitted plans.
  void Refresh(std::span<const double> running_bytes, size_t open_stripe_count);

  std::span<const double> GetPrices();
  // Returns the cost of a plan with `demand`, which must not be in the backlog. Its uplinks are
  // held `sender_slowdown` times as long as their rates imply.
  double GetCost(std::span<const LinkDemand> demand, double sender_slowdown) const;
  // A chain that delivers through the incoming `link` takes this many times as long. Applies from
  // the next Refresh().
  void SetReceiverSlowdown(LinkId link, double slowdown);

  double GetBacklogBytes(LinkId link) const;
  double GetBacklogSeconds(LinkId link) const {
    return GetBacklogBytes(link) / ledger_->GetDeliveredRate(link);
  }
  // As of the last Refresh().
  double longest_backlog_s() const { return longest_backlog_s_; }
  // The mean backlog time of the bottleneck links, weighted by price; above zero.
  double reference_backlog_s() const { return reference_backlog_s_; }
  // For PlanningContext.
  double peak_weight() const { return peak_weight_; }
  double makespan_s() const { return solution_.makespan_s; }
  // The price that every link would have if all were bottlenecks.
  double mean_price() const { return mean_price_; }

 private:
  double GetBudgetFraction(LinkId link) const;  // Of the cap.
  double ComputePrice(LinkId link, double added_bytes) const;
  void UpdatePrice(LinkId link);

  const Topology* topology_;
  const LinkLedger* ledger_;
  BatchSolution solution_;
  double block_bytes_;
  // By LinkId.
  std::vector<double> waiting_bytes_;
  std::vector<double> running_bytes_;
  std::vector<double> prices_;
  std::vector<double> surcharges_;
  std::vector<double> min_budget_fractions_;  // Since the start of the batch.
  LinkSet stale_links_;
  size_t open_stripe_count_ = 0;
  double mean_price_ = 0;
  double mean_disk_price_ = 0;  // If every disk were a bottleneck.
  double peak_weight_ = 1;
  double reference_backlog_s_ = 0;
  double longest_backlog_s_ = 0;
};

// Returns the payload bytes per second that links with the budgets of `ledger` can carry, indexed
// by LinkId.
std::vector<double> GetPayloadRates(const Topology& topology, const LinkLedger& ledger);

}  // namespace stripeline
