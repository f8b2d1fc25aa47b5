#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "planning/plan.h"
#include "planning/plan_flows.h"
#include "scheduling/regrouping.h"
#include "scheduling/transfer.h"
#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

// Names one attempt of a BatchEngine. Never reused.
using AttemptId = TransferId;

// Bounds the attempts between admission and commit, and with them memory and reserved space.
inline constexpr size_t kMaxAttemptsInFlight = 20'000;

// An attempt that is to be started now. A flow with a rate of zero is held until a RateChange.
struct Admission {
  AttemptId attempt = 0;
  StripeGroup stripe;              // Plan::inputs[i] is the i-th block of the group.
  Plan plan;                       // Has passed ValidatePlan().
  std::vector<GrantedFlow> flows;  // In the order of ListFlows(plan).
};

struct Decisions {
  // With EngineOptions::defers_regrouping: call Run() of each, on any thread. A later Poll()
  // notices.
  std::vector<std::shared_ptr<Regrouping>> regroupings;
  std::vector<Admission> admissions;
  std::vector<RateChange> rate_changes;
  // Attempts to abort, since they were planned for higher caps. See TransferScheduler::IsStarved().
  std::vector<AttemptId> starved_attempts;
  // Attempts to abort, since another one of their stripe has won. See BatchEngine::ClaimCommit().
  std::vector<AttemptId> superseded_attempts;
};

struct AttemptFailure {
  std::string cause;  // Reported if the stripe is given up.
  // The node that failed, if known. Plans avoid it for a time that grows with its failures.
  NodeId failed_node = kNoNode;
  // If a flow broke, the end that named `failed_node`. Either of the two may be at fault.
  NodeId reporting_node = kNoNode;
  // False for a failure that says nothing about the stripe, such as a lost lease or a pause.
  bool counts_toward_limit = true;
  // True if `failed_node` should also receive no new pieces for longer than the retries last.
  bool suspends_writes = false;
};

// The blocks that stay replicated for one reason.
// The SkipSummary::reason of BatchEngine::SkipGroup().
inline constexpr const char* kGroupDownReason = "metadata-group-down";

struct SkipSummary {
  std::string reason;  // A stable name, such as "remainder".
  std::string detail;  // The cause of the latest one.
  uint64_t block_count = 0;
  uint64_t bytes = 0;
};

struct BatchProgress {
  uint64_t selected_blocks = 0;
  uint64_t selected_bytes = 0;
  uint64_t archived_blocks = 0;
  uint64_t archived_bytes = 0;
  uint64_t remaining_bytes = 0;  // Neither archived nor skipped.
  uint64_t committed_stripes = 0;
  uint64_t failed_attempts = 0;
  uint64_t stripes_in_flight = 0;
  uint64_t max_stripes_in_flight = 0;
  std::map<PlanShape, uint64_t> plan_shapes;  // Of the committed stripes.
  std::vector<SkipSummary> skipped;
  std::optional<Duration> remaining_time;  // Of the bottleneck link, at its budget.
  std::string stall_cause;                 // Set while stripes wait although nothing is in flight.
};

// Rates are in wire bytes per second.
struct LinkUsage {
  LinkId link = kNoLink;
  double cap = 0;
  double budget = 0;
  double granted_rate = 0;  // With acknowledgements and per-flow reserves.
  double customer_rate = 0;
  double completed_bytes = 0;  // Of the committed stripes.
  double remaining_bytes = 0;  // What the rest of the batch is expected to add.
};

}  // namespace stripeline
