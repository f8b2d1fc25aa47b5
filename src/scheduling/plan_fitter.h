#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "placement/random.h"
#include "scheduling/candidate.h"

namespace stripeline {

// A new source for a feed, or a new destination for a delivery.
struct Reroute {
  uint32_t flow_index = 0;
  NodeId node = kNoNode;
};

struct PlanFit {
  // What the plan costs more than on idle links, as a fraction. Rates beyond a link's unreserved
  // rate carry a surcharge, and a rerouted flow may use links with higher prices.
  double extra_cost = 0;
  absl::InlinedVector<Reroute, kStripeBlockCount> reroutes;
};

struct FitLimits {
  double max_extra_cost = std::numeric_limits<double>::max();
  LinkId served_link = kNoLink;  // Flows on it are not rerouted.
};

// Fits a waiting plan to the links that have unreserved capacity now. A feed can come from any
// holder of its block and a parity can go to almost any node, so a new attempt can take over the
// links that others have left. The plans of a link-blind strategy are evaluated but not rerouted.
class PlanFitter {
 public:
  explicit PlanFitter(const BatchContext& context) : context_(context) {}

  // Call before FitCandidate() whenever reservations were released or the topology has grown.
  void RefreshOpenRacks();
  // Returns nothing if the plan does not fit within `limits` at its target speed.
  std::optional<PlanFit> FitCandidate(const Candidate& candidate, const FitLimits& limits);

 private:
  struct Path {
    NodeId source = kNoNode;
    NodeId destination = kNoNode;
    double extra_cost = 0;  // Infinite if a link would be oversubscribed too far.
  };

  struct LinkRate {
    LinkId link = 0;
    double rate = 0;
  };

  // The sums over the first links of a path that could replace a flow's planned one.
  struct PathCost {
    double rate = 0;
    double planned_price = 0;  // Of the whole planned path.
    double price = 0;
    double surcharge = 0;

    double GetExtraCost() const { return (rate * (price - planned_price)) + surcharge; }
  };

  bool IsReroutable(const Candidate& candidate, size_t flow_index) const;
  double GetSurcharge(LinkId link, double rate) const;
  PathCost ExtendPath(PathCost cost, LinkId link) const;
  void AddPath(const Path& path, double rate);
  Path FindCheaperPath(const Candidate& candidate, const Flow& flow, double rate,
                       const PlanFit& fit, Path planned);
  Path FindCheaperSource(const PlanInput& input, const PathCost& empty, Path best) const;
  Path FindCheaperDestination(const Candidate& candidate, const Flow& flow, const PlanFit& fit,
                              const PathCost& empty, Path best);

  BatchContext context_;
  std::vector<RackId> open_racks_;  // Their incoming uplinks have unreserved capacity.
  bool may_scatter_ = true;         // Whether a parity may make its stripe's repairs dearer.
  SeededRandom random_{0};
  // Of the current FitCandidate() call.
  FitLimits limits_;
  std::span<const double> prices_;
  // The rates of the flows routed so far. Entry 0 is zero and stands for every other link.
  std::vector<LinkRate> added_rates_ = {{}};
  std::vector<uint16_t> added_rate_indexes_;  // By LinkId; narrow, so that it stays in the cache.
};

// Returns the plan of `candidate` with the reroutes of `fit`.
Plan ApplyReroutes(const Candidate& candidate, const PlanFit& fit);

}  // namespace stripeline
