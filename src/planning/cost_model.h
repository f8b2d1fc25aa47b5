#pragma once

#include <algorithm>

#include "planning/planner.h"
#include "topology/topology.h"

namespace stripeline {

// Prices and link speeds as a strategy sees them. A link-blind strategy knows only that crossing
// between racks costs far more than a transfer inside one. Borrows `context`.
class CostModel {
 public:
  CostModel(const PlanningContext& context, bool link_aware)
      : context_(&context), link_aware_(link_aware) {}

  const Topology& topology() const { return *context_->topology; }
  bool link_aware() const { return link_aware_; }
  double peak_weight() const { return context_->peak_weight; }
  int max_pieces_per_rack() const { return context_->max_pieces_per_rack; }

  double GetPrice(LinkId link) const {
    if (link_aware_) return context_->prices[link];
    return IsUplink(link) ? 1 : kBlindNodePrice;
  }

  double GetSecondsPerByte(LinkId link) const {
    return link_aware_ ? 1 / topology().link_cap(link) : 0;
  }

  // Returns the price plus the peak term as if the link were the stripe's busiest: for comparing
  // single links before the rest of the plan is known.
  double GetPriceWithPeak(LinkId link) const {
    return GetPrice(link) + (peak_weight() * GetSecondsPerByte(link));
  }

  double GetPathPrice(NodeId source, NodeId destination) const {
    double price = 0;
    topology().VisitPath(source, destination, [&](LinkId link) { price += GetPrice(link); });
    return price;
  }

  double GetReadRate(NodeId node) const { return link_aware_ ? topology().GetReadRate(node) : 1; }

  // Returns the fraction of the node's disk that is in use.
  double GetDiskUsage(NodeId node) const {
    const NodeState& state = topology().node_state(node);
    if (state.capacity_bytes == 0 || state.capacity_bytes == kUnlimitedBytes) return 0;
    const uint64_t free_bytes = std::min(state.free_bytes, state.capacity_bytes);
    return 1 - (static_cast<double>(free_bytes) / static_cast<double>(state.capacity_bytes));
  }

  // Returns the price that every uplink would have if all were bottlenecks: the unit in which
  // preferences that are not transfers are weighed against transfers.
  double ComputeReferencePrice() const {
    if (!link_aware_) return 1;
    double total_cap = 0;
    for (RackId rack = 0; rack < topology().rack_count(); ++rack) {
      total_cap += topology().link_cap(GetUplinkOut(rack)) + topology().link_cap(GetUplinkIn(rack));
    }
    return 1 / total_cap;
  }

 private:
  static constexpr double kBlindNodePrice = 0.01;

  const PlanningContext* context_;
  bool link_aware_;
};

}  // namespace stripeline
