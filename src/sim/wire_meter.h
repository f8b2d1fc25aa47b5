#pragma once

#include <algorithm>
#include <vector>

#include "base/wire_cost.h"
#include "planning/plan_flows.h"
#include "topology/topology.h"

namespace stripeline {

// Sums the rates that the modelled senders use on each link, independently of the engine's ledger.
class WireMeter {
 public:
  // `topology` must outlive the meter.
  explicit WireMeter(const Topology& topology)
      : topology_(&topology), links_(topology.link_id_limit()) {
    for (const LinkId link : topology.links()) links_[link].cap = topology.link_cap(link);
  }

  void ChangeRate(const Flow& flow, const FlowCost& cost, double old_rate, double new_rate) {
    const auto get_allowance = [&](auto get, double rate) {
      return rate > 0 ? get(cost, rate) : 0;
    };
    const auto add = [&](NodeId source, NodeId destination, double ratio, auto get) {
      const double rate_change = ratio * (new_rate - old_rate);
      const double allowance_change = get_allowance(get, new_rate) - get_allowance(get, old_rate);
      topology_->VisitPath(source, destination, [&](LinkId link) {
        LinkLoad& load = links_[link];
        load.rate += rate_change;
        load.allowance += allowance_change;
        peak_ratio_ = std::max(peak_ratio_, (load.rate + load.allowance) / load.cap);
      });
    };
    add(flow.source, flow.destination, 1, GetForwardAllowance);
    add(flow.destination, flow.source, cost.reverse_ratio, GetReverseAllowance);
  }

  double GetRate(LinkId link) const { return links_[link].rate; }
  // The largest (rates x 1 s + allowances) / cap so far, without control messages.
  double peak_ratio() const { return peak_ratio_; }

 private:
  struct LinkLoad {
    double rate = 0;
    double allowance = 0;
    double cap = 0;
  };

  const Topology* topology_;
  std::vector<LinkLoad> links_;
  double peak_ratio_ = 0;
};

}  // namespace stripeline
