#pragma once

#include <cstddef>

#include "planning/batch.h"
#include "planning/plan.h"
#include "scheduling/broken_flow_tracker.h"
#include "scheduling/link_pricer.h"
#include "scheduling/node_tracker.h"
#include "scheduling/slowdown_estimator.h"
#include "scheduling/stripe_queue.h"
#include "scheduling/transfer_scheduler.h"

namespace stripeline {

// A stripe with a plan, waiting for admission.
struct Candidate {
  StripeIndex stripe = kNoStripe;
  Transfer transfer;
  double target_plans_per_s = 0;
  uint64_t budget_revision = 0;  // That of `target_plans_per_s`.
  double min_duration_s = 0;     // With the whole budget of its busiest link.
  double cost = 0;               // At the prices when it was planned.
  size_t live_holder_count = 0;  // When it was planned.
  bool has_suspects = false;     // If so, no flow is rerouted: its new end could be a suspect.
  Plan plan;                     // Last, so that the fields above share few cache lines.
};

// The parts of a BatchEngine that its components share. All outlive the components.
struct BatchContext {
  const Topology* topology = nullptr;
  const BatchOptions* options = nullptr;
  TransferScheduler* transfers = nullptr;
  StripeQueue* queue = nullptr;
  LinkPricer* pricer = nullptr;
  NodeTracker* nodes = nullptr;
  const BrokenFlowTracker* broken_flows = nullptr;
  const SlowdownEstimator* slowdowns = nullptr;
};

}  // namespace stripeline
