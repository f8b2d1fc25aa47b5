#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "planning/plan_flows.h"
#include "pricing/link_prices.h"
#include "scheduling/slowdown_estimator.h"
#include "topology/topology.h"

namespace stripeline {

// Link prices for plans that are made one at a time, as those of repair are: each link's price
// follows the time that the plans before this one need on it. See journal/urgent-repair.md.
class BacklogPrices {
 public:
  // Call after links were added or their rates changed. Keeps the backlog. `topology` must outlive
  // this object.
  void SetTopology(const Topology& topology);
  // Adds (count = 1) or removes (count = -1) a plan that waits or runs. `block_bytes` is the length
  // of its longest output.
  void CountFlows(std::span<const Flow> flows, uint64_t block_bytes, int count);
  void ApplySlowdowns(const SlowdownEstimator& slowdowns);

  const LinkPrices& prices() const { return prices_; }

 private:
  struct Link {
    double idle_price = 0;
    double slowdown = 1;
    int block_count = 0;
  };

  void UpdatePrice(LinkId link);

  const Topology* topology_ = nullptr;
  // By LinkId.
  std::vector<Link> links_;
  LinkPrices prices_;
};

}  // namespace stripeline
