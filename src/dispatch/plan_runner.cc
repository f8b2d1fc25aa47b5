#include "dispatch/plan_runner.h"

#include <utility>

namespace stripeline {

PlanRunner::PlanRunner(ControlChannel& channel, const LedgerOptions& ledger_options)
    : channel_(channel), scheduler_(channel.directory().topology(), ledger_options) {
  channel.directory().Subscribe({.on_topology_change = [this] { scheduler_.RefreshBudgets(); }});
}

Task<std::optional<TransferId>> PlanRunner::AcquireGrant(const Plan& plan, int rank,
                                                         Duration timeout) {
  WaitingPlan waiting{.transfer = scheduler_.CreateTransfer(plan)};
  const auto entry = waiting_plans_.emplace(rank, &waiting);
  if (!std::exchange(is_scheduler_running_, true)) Spawn(channel_.executor(), RunScheduler());
  co_await waiting.is_admitted.WaitUntil(Clock::now() + timeout);
  waiting_plans_.erase(entry);
  co_return waiting.grant;
}

void PlanRunner::ReleaseGrant(TransferId grant) {
  scheduler_.Remove(grant);
  executions_.erase(grant);
  has_events_.Set();
}

std::shared_ptr<PlanExecution> PlanRunner::CreateExecution(const Plan& plan, PlanBindings bindings,
                                                           TransferId grant) {
  bindings.get_address = [this](NodeId node) { return directory().GetAddress(node); };
  const auto release_flow = [this, grant](size_t flow_index) {
    scheduler_.ReleaseFlow(grant, flow_index);
    has_events_.Set();
  };
  return executions_[grant] = std::make_shared<PlanExecution>(
             channel_, CompilePlan(plan, bindings), scheduler_.Find(grant)->ListGrantedFlows(),
             release_flow);
}

Task<void> PlanRunner::RunScheduler() {
  while (!waiting_plans_.empty() || scheduler_.size() > 0) {
    has_events_.Reset();
    const TimePoint now = Clock::now();
    if (now >= scheduler_.next_round_time()) {
      PublishRates();
      scheduler_.BeginRound(now);
      if (now >= directory().links_idle_at()) AdmitWaitingPlans();
      scheduler_.EndRound();
    }
    for (RateChange& change : scheduler_.Poll(now)) {
      const auto confirm_decrease = [this, id = change.transfer](size_t flow_index) {
        scheduler_.ConfirmDecrease(id, flow_index);
        has_events_.Set();
      };
      if (const auto execution = executions_.find(change.transfer);
          execution != executions_.end()) {
        execution->second->ChangeRates(change, confirm_decrease);
      } else if (change.is_decrease) {
        for (const FlowRate& flow : change.rates) confirm_decrease(flow.flow_index);
      }
    }
    co_await has_events_.WaitUntil(scheduler_.next_round_time());
  }
  PublishRates();
  is_scheduler_running_ = false;
}

void PlanRunner::PublishRates() {
  for (const LinkId link : directory().topology().links()) {
    channel_.directory().SetRepairRate(link, scheduler_.ledger().GetGrantedRate(link));
  }
}

void PlanRunner::AdmitWaitingPlans() {
  std::optional<int> current_rank;
  for (const auto& [rank, waiting] : waiting_plans_) {
    if (std::exchange(current_rank, rank) != rank) scheduler_.ComputeReservations(rank);
    if (waiting->grant || !scheduler_.CanAdmit(waiting->transfer)) continue;
    waiting->grant = scheduler_.Add(std::move(waiting->transfer), rank);
    waiting->is_admitted.Set();
  }
}

}  // namespace stripeline
