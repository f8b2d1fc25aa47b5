#pragma once

#include <optional>
#include <span>
#include <vector>

#include "planning/batch.h"
#include "scheduling/link_ledger.h"
#include "scheduling/link_set.h"
#include "scheduling/stripe_queue.h"

namespace stripeline {

// Tracks each link's backlog, the wire bytes that the rest of the batch puts on it, and derives
// balanced prices from the batch's. They rise on links whose backlog takes longer than the batch's,
// so that the bottleneck links finish together although the run departs from the batch's solution.
//
// The arguments of the constructor must outlive the pricer.
class LinkPricer {
 public:
  LinkPricer(const Topology& topology, LinkLedger& ledger, const StripeQueue& queue,
             std::optional<Duration> window);

  // Adopts a solution for `stripe_count` stripes that are typical of the open ones.
  void SetSolution(BatchSolution solution, size_t stripe_count);
  // Adds the demand of a planned stripe to the backlog; a negative `weight` removes it.
  void AddBacklog(std::span<const LinkDemand> demand, double weight);
  // Recomputes the backlog of the queued stripes and every price. Takes O(links).
  void Refresh();

  std::span<const double> GetBalancedPrices();
  // Returns the cost of `demand` at the balanced prices.
  double GetCost(std::span<const LinkDemand> demand) const;

  // Puts the links that are likely to limit a plan's speed first, and returns their count.
  size_t MoveContendedFirst(std::span<LinkDemand> demand) const;

  double GetBacklogBytes(LinkId link) const;
  double GetBacklogSeconds(LinkId link) const {
    return GetBacklogBytes(link) / ledger_->GetBudget(link);
  }
  // As of the last Refresh().
  double longest_backlog_s() const { return longest_backlog_s_; }
  // The mean backlog time of the bottleneck links, weighted by price; above zero.
  double reference_backlog_s() const { return reference_backlog_s_; }
  double peak_weight() const;
  // The price that every link would have if all were bottlenecks.
  double mean_price() const { return mean_price_; }
  // Of the solution for the whole batch.
  double first_makespan_s() const { return first_makespan_s_; }

 private:
  struct LinkState {
    // From the batch's solution.
    double solved_price = 0;
    double solved_bytes = 0;
    // Wire bytes per queued stripe; for an outgoing uplink, per stripe queued under its rack.
    double bytes_per_queued_stripe = 0;
    double planned_bytes = 0;
  };

  double PredictQueuedBytes(LinkId link, double planned_bytes) const;
  double GetQueuedUplinkBytes(RackId rack) const;
  double GetBasePrice(LinkId link) const;
  double ComputePrice(LinkId link, double added_bytes) const;
  void RaisePricesForWindow();
  void UpdateChangedPrices();
  void UpdatePrices(LinkId link);

  const Topology* topology_;
  LinkLedger* ledger_;
  const StripeQueue* queue_;
  std::optional<Duration> window_;
  double solved_peak_weight_ = 0;
  std::vector<LinkState> links_;  // By LinkId.
  // The sums of `bytes_per_queued_stripe` and `planned_bytes` over the incoming uplinks.
  double inbound_bytes_per_stripe_ = 0;
  double planned_inbound_bytes_ = 0;
  std::vector<double> balanced_prices_;
  double block_bytes_ = 0;  // The mean length of a parity.
  double mean_price_ = 0;
  double confidence_ = 0;  // In the backlogs, from 0 for one stripe to 1.
  double first_makespan_s_ = 0;
  double reference_backlog_s_ = 0;
  double longest_backlog_s_ = 0;
};

// Returns the payload bytes per second that `ledger` can grant, indexed by LinkId.
std::vector<double> GetPayloadRates(const Topology& topology, const LinkLedger& ledger);

}  // namespace stripeline
