#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "planning/batch.h"
#include "planning/plan.h"
#include "scheduling/link_ledger.h"
#include "scheduling/link_pricer.h"
#include "scheduling/link_reservations.h"
#include "scheduling/node_tracker.h"
#include "scheduling/stripe_queue.h"

namespace stripeline {

// A stripe with a plan and what the plan needs on each link.
struct Candidate {
  StripeIndex stripe = kNoStripe;
  std::vector<Flow> flows;
  Grant grant;
  std::vector<LinkDemand> demand;  // The contended links first.
  size_t contended_count = 0;
  size_t live_holder_count = 0;  // When it was planned.
  double cost = 0;               // At the balanced prices when it was planned.
  double target_speed = 0;       // The speed at which it takes a fair part of its busiest link.
  Plan plan;                     // Last, so that the fields above share few cache lines.

  std::span<const LinkDemand> GetContendedDemand() const {
    return std::span(demand).first(contended_count);
  }
};

// The parts of a BatchEngine that its components share. All outlive the components.
struct BatchContext {
  const Topology* topology = nullptr;
  const BatchOptions* options = nullptr;
  LinkLedger* ledger = nullptr;
  LinkReservations* reservations = nullptr;
  StripeQueue* queue = nullptr;
  LinkPricer* pricer = nullptr;
  NodeTracker* nodes = nullptr;
  int concurrency_factor = 1;  // See EngineOptions.
};

// Plans stripes and works out what their plans need and cost.
class CandidatePlanner {
 public:
  explicit CandidatePlanner(const BatchContext& context) : context_(context) {}

  // Call after the topology has changed.
  void RefreshDisks();

  // Returns the errors of PlanStripe().
  absl::StatusOr<std::unique_ptr<Candidate>> PlanCandidate(StripeIndex stripe,
                                                           std::span<const double> prices);
  // Replaces the plan of `candidate`, and its flows and demand.
  void SetPlan(Candidate& candidate, Plan plan) const;
  // Both use the current budgets and prices.
  double ComputeTargetSpeed(const Candidate& candidate) const;
  double ComputeCost(const Candidate& candidate) const;
  // Returns false if the plan cannot run, or was made without a holder that is back.
  bool IsCurrent(const Candidate& candidate) const;
  bool HasRecentlyDownHolder(StripeIndex stripe) const;

 private:
  BatchContext context_;
  bool has_limited_disks_ = false;
  uint64_t plan_count_ = 0;
};

}  // namespace stripeline
