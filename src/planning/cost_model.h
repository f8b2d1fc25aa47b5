#pragma once

#include <algorithm>
#include <cmath>

#include "planning/planner.h"
#include "topology/topology.h"

namespace stripeline {

// Prices and link speeds as a strategy sees them. A link-blind strategy knows only that crossing
// between racks costs far more than a transfer inside one. Borrows `context`.
class CostModel {
 public:
  // `block_length` is the size of a typical transfer.
  CostModel(const PlanningContext& context, bool link_aware, uint64_t block_length)
      : context_(&context),
        link_aware_(link_aware),
        block_length_(static_cast<double>(block_length)) {}

  const Topology& topology() const { return *context_->topology; }
  bool link_aware() const { return link_aware_; }
  double peak_weight() const { return context_->peak_weight; }
  int max_pieces_per_rack() const { return context_->max_pieces_per_rack; }
  bool keeps_rack_margin() const { return context_->keeps_rack_margin; }

  double GetPrice(LinkId link) const {
    if (link_aware_) return context_->prices[link];
    return IsUplink(link) ? 1 : kBlindNodePrice;
  }

  // Returns the price of reading or writing a byte of a typical block, accesses included.
  double GetDiskPrice(NodeId node) const {
    const double price = GetPrice(GetDiskLink(node));
    if (price == 0 || block_length_ == 0) return price;
    const uint64_t load = topology().GetDiskLoad(node, static_cast<uint64_t>(block_length_), 0);
    return price * static_cast<double>(load) / block_length_;
  }

  double GetSlowdown(NodeId node) const {
    return link_aware_ && node < context_->node_slowdowns.size() ? context_->node_slowdowns[node]
                                                                 : 1;
  }

  double GetSecondsPerByte(LinkId link) const {
    return link_aware_ ? 1 / topology().link_cap(link) : 0;
  }

  // Returns the cost of each second of a stripe that needs `peak_s` on its busiest link. If that is
  // most of the batch's time, the stripe is likely to finish last.
  double GetPeakWeight(double peak_s) const { return peak_weight() + GetOverrunWeight(peak_s); }

  // Returns the part of GetPeakWeight() that applies only to a long plan: between 0 and 1.
  double GetOverrunWeight(double peak_s) const {
    const double harmless_s = kMaxHarmlessFraction * context_->makespan_s;
    if (peak_s <= harmless_s) return 0;
    return std::min((peak_s - harmless_s) / context_->makespan_s, 1.0);
  }

  double GetPeakCost(double peak_s) const { return peak_s * GetPeakWeight(peak_s); }

  // Returns the price plus the peak term as if one block made the link the stripe's busiest: for
  // comparing single links before the rest of the plan is known.
  double GetPriceWithPeak(LinkId link) const {
    const double seconds_per_byte = GetSecondsPerByte(link);
    return GetPrice(link) + (seconds_per_byte * GetPeakWeight(block_length_ * seconds_per_byte));
  }

  double GetPathPrice(NodeId source, NodeId destination) const {
    double price = 0;
    topology().VisitPath(source, destination, [&](LinkId link) { price += GetPrice(link); });
    return price;
  }

  double GetReadRate(NodeId node) const { return link_aware_ ? topology().GetReadRate(node) : 1; }

  // Returns the fraction of the node's disk that is in use, in whole percents, so that a few bytes
  // do not decide between plans.
  double GetDiskUsage(NodeId node) const {
    const NodeState& state = topology().node_state(node);
    if (state.capacity_bytes == 0 || state.capacity_bytes == kUnlimitedBytes) return 0;
    const uint64_t free_bytes = std::min(state.free_bytes, state.capacity_bytes);
    const double free_fraction =
        static_cast<double>(free_bytes) / static_cast<double>(state.capacity_bytes);
    return 1 - (std::round(100 * free_fraction) / 100);
  }

  // Returns the price that every uplink would have if all were bottlenecks, or every disk if that
  // is higher: the unit in which preferences that are not transfers are weighed against transfers.
  double ComputeReferencePrice() const;

  // Returns a surcharge on each byte that a chain sends between nodes. It is near zero unless the
  // cluster's node links are its limit, where chains should move as few bytes as they can even over
  // links whose price says that they have slack. See journal/pricing.md.
  double ComputeTransferPrice() const;

 private:
  static constexpr double kBlindNodePrice = 0.01;
  static constexpr double kMaxHarmlessFraction = 0.5;

  const PlanningContext* context_;
  bool link_aware_;
  double block_length_;
};

}  // namespace stripeline
