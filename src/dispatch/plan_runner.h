#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <limits>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "archival/plan_compiler.h"
#include "dispatch/control_channel.h"
#include "dispatch/node_directory.h"
#include "dispatch/plan_execution.h"
#include "net/async.h"
#include "planning/plan.h"
#include "scheduling/repair_shares.h"
#include "scheduling/slowdown_estimator.h"
#include "scheduling/transfer_scheduler.h"

namespace stripeline {

struct PlanPriority {
  // A plan of a lower rank does not wait for the others, and gets most of each link.
  int rank = std::numeric_limits<int>::max();
  ShareClaim claim = ShareClaim::kBase;
};

// Drives a TransferScheduler for plans that arrive one at a time: those of repair, drain and
// compaction, within the shares of RepairShares.
//
// Used from one event loop. It lives as long as `channel`.
class PlanRunner {
 public:
  using GetLinkRate = std::function<double(LinkId)>;

  // `ledger_options` are those of `channel`, with the urgent share.
  PlanRunner(ControlChannel& channel, const LedgerOptions& ledger_options, double base_share,
             GetLinkRate get_archival_rate);

  // Waits up to `timeout` for capacity on the plan's links. The caller bounds the number of
  // concurrent calls, and ends the grant with ReleaseGrant(). The wait also ends once
  // `is_obsolete`, which is asked every second, returns true.
  Task<std::optional<TransferId>> AcquireGrant(
      const Plan& plan, PlanPriority priority, Duration timeout,
      std::function<bool()> is_obsolete = [] { return false; });
  void ReleaseGrant(TransferId grant);

  // `plan` must be valid, and its new copies must be listed by OpenAttempts. `grant` must be held
  // until the execution's Run() returns. Sets `bindings.get_address`.
  std::shared_ptr<PlanExecution> CreateExecution(const Plan& plan, PlanBindings bindings,
                                                 TransferId grant);

  // For other requests to nodes on this traffic class, such as VerifyCopiesRequest.
  ControlChannel& channel() { return channel_; }
  // For topology(), in which only nodes that can run a task are alive, is_settled() and epoch().
  const NodeDirectory& directory() const { return channel_.directory(); }
  const SlowdownEstimator& slowdowns() const { return slowdowns_; }
  // Grows with each change of slowdowns().
  uint64_t slowdown_revision() const { return slowdown_revision_; }

 private:
  struct WaitingPlan {
    Transfer transfer;
    int rank = 0;
    double backlog_s = 0;
    std::optional<TransferId> grant;
    Event is_admitted;
  };

  // Runs while plans wait or hold grants.
  Task<void> RunScheduler();
  void AdmitWaitingPlans();
  // Returns them by rank, and then by the backlog of their busiest link, longest first.
  std::vector<WaitingPlan*> SortWaitingPlans();
  void PublishRates();
  void UpdateBudgets(TimePoint now);

  ControlChannel& channel_;
  TransferScheduler scheduler_;
  SlowdownEstimator slowdowns_;
  uint64_t slowdown_revision_ = 0;
  RepairShares shares_;
  GetLinkRate get_archival_rate_;
  TimePoint next_load_update_time_;
  absl::flat_hash_map<TransferId, ShareClaim> claims_;
  std::list<WaitingPlan*> waiting_plans_;
  absl::flat_hash_map<TransferId, std::shared_ptr<PlanExecution>> executions_;
  bool is_scheduler_running_ = false;
  Event has_events_;
};

}  // namespace stripeline
