#pragma once

#include <memory>
#include <optional>
#include <span>

#include "dispatch/control_channel.h"
#include "dispatch/link_claims.h"
#include "dispatch/node_directory.h"
#include "dispatch/plan_execution.h"
#include "net/async.h"
#include "planning/plan.h"
#include "protocol/plan_compiler.h"
#include "scheduling/link_ledger.h"

namespace stripeline {

// Returns among how many plans the slowest link of `flows` is divided when enough are waiting.
double GetPlansPerLink(const Topology& topology, const LinkLedger& ledger,
                       std::span<const Flow> flows);

// Runs single plans on one traffic class within that class's share of every link. Repair, drain and
// compaction use it; archival has the batch engine instead.
//
// Used from one event loop. It lives as long as `channel`.
class PlanRunner {
 public:
  // `ledger_options` are those of `channel`. Nothing is granted before `links_idle_at`.
  PlanRunner(ControlChannel& channel, const LedgerOptions& ledger_options, TimePoint links_idle_at);

  // Waits up to `timeout` for capacity on the plan's links. A waiting plan holds up only plans of a
  // higher `rank` (see LinkClaims), so the caller bounds the number of concurrent calls. The caller
  // ends the grant with ReleaseGrant().
  Task<std::optional<Grant>> AcquireGrant(const Plan& plan, int rank, Duration timeout);
  void ReleaseGrant(Grant& grant);

  // `plan` must be valid, and its new copies must be listed by OpenAttempts. `grant` must be held
  // until the execution's Run() returns. Sets `bindings.get_address`.
  std::shared_ptr<PlanExecution> CreateExecution(const Plan& plan, PlanBindings bindings,
                                                 Grant& grant);

  // For other requests to nodes on this traffic class, such as VerifyCopiesRequest.
  ControlChannel& channel() { return channel_; }
  // For topology(), in which only nodes that can run a task are alive, is_settled() and epoch().
  const NodeDirectory& directory() const { return channel_.directory(); }

 private:
  ControlChannel& channel_;
  LinkLedger ledger_;
  LinkClaims claims_;
  TimePoint links_idle_at_;
  size_t plan_count_ = 0;  // Running or waiting.
  Condition capacity_released_;
};

}  // namespace stripeline
