#include "dispatch/plan_runner.h"

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

constexpr Duration kLoadUpdateInterval = 250ms;
constexpr Duration kObsolescenceInterval = 1s;
// A link with less than this part of the bytes of a plan's busiest has only its acknowledgements.
constexpr float kMinPayloadFraction = 0.15;

}  // namespace

PlanRunner::PlanRunner(ControlChannel& channel, const LedgerOptions& ledger_options,
                       double base_share, GetLinkRate get_archival_rate)
    : channel_(channel),
      scheduler_(channel.directory().topology(), ledger_options, /*concurrency_factor=*/1,
                 TransferScheduler::kRepairsPerLink),
      slowdowns_(channel.directory().topology()),
      shares_(channel.directory().topology(),
              {.base_share = base_share,
               .urgent_share = ledger_options.share_override,
               .headroom_fraction = ledger_options.headroom_fraction}),
      get_archival_rate_(std::move(get_archival_rate)) {
  channel.directory().Subscribe({.on_topology_change = [this] { scheduler_.RefreshBudgets(); }});
}

Task<std::optional<TransferId>> PlanRunner::AcquireGrant(const Plan& plan, PlanPriority priority,
                                                         Duration timeout,
                                                         std::function<bool()> is_obsolete) {
  WaitingPlan waiting{.transfer = scheduler_.CreateTransfer(plan), .rank = priority.rank};
  shares_.CountPlan(waiting.transfer.flows, priority.claim, 1);
  const auto entry = waiting_plans_.insert(waiting_plans_.end(), &waiting);
  if (!std::exchange(is_scheduler_running_, true)) Spawn(channel_.executor(), RunScheduler());
  const TimePoint deadline = Clock::now() + timeout;
  do {
    co_await waiting.is_admitted.WaitUntil(
        std::min(deadline, Clock::now() + kObsolescenceInterval));
  } while (!waiting.grant && Clock::now() < deadline && !is_obsolete());
  waiting_plans_.erase(entry);
  if (waiting.grant) {
    claims_[*waiting.grant] = priority.claim;
  } else {
    shares_.CountPlan(waiting.transfer.flows, priority.claim, -1);
  }
  co_return waiting.grant;
}

void PlanRunner::ReleaseGrant(TransferId grant) {
  if (const auto claim = claims_.extract(grant)) {
    shares_.CountPlan(scheduler_.Find(grant)->flows, claim.mapped(), -1);
  }
  scheduler_.Remove(grant);
  executions_.erase(grant);
  has_events_.Set();
}

std::shared_ptr<PlanExecution> PlanRunner::CreateExecution(const Plan& plan, PlanBindings bindings,
                                                           TransferId grant) {
  bindings.get_address = [this](NodeId node) { return directory().GetAddress(node); };
  const auto release_flow = [this, grant](size_t flow_index) {
    if (const Transfer* transfer = scheduler_.Find(grant)) {
      slowdowns_.RecordFlowEnd(*transfer, flow_index, scheduler_.GetProgress(grant));
    }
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
    if (slowdowns_.Update(now)) {
      slowdowns_.ApplyTo(scheduler_);
      ++slowdown_revision_;
    }
    if (now >= scheduler_.next_round_time()) {
      PublishRates();
      UpdateBudgets(now);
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

// Archival yields only to the base share. The rest yields to archival.
void PlanRunner::PublishRates() {
  const Topology& topology = directory().topology();
  for (const LinkId link : topology.links()) {
    channel_.directory().SetRepairRate(
        link, std::min(scheduler_.ledger().GetGrantedRate(link),
                       shares_.options().base_share * topology.link_rate(link)));
  }
}

void PlanRunner::UpdateBudgets(TimePoint now) {
  if (now >= next_load_update_time_) {
    next_load_update_time_ = now + kLoadUpdateInterval;
    shares_.UpdateLoads([this](LinkId link) {
      return RepairShares::LinkLoad{.customer_rate = directory().customer_rates()[link],
                                    .archival_rate = get_archival_rate_(link)};
    });
  }
  for (const LinkId link : directory().topology().links()) {
    const double fraction = shares_.GetShare(link) / shares_.options().urgent_share;
    if (fraction != scheduler_.ledger().GetBudgetFraction(link)) {
      scheduler_.SetBudgetFraction(link, fraction);
    }
  }
}

void PlanRunner::AdmitWaitingPlans() {
  std::optional<int> current_rank;
  for (WaitingPlan* waiting : SortWaitingPlans()) {
    const int rank = waiting->rank;
    if (std::exchange(current_rank, rank) != rank) scheduler_.ComputeReservations(rank);
    if (!scheduler_.CanAdmit(waiting->transfer)) continue;
    waiting->grant = scheduler_.Add(std::move(waiting->transfer), rank);
    waiting->is_admitted.Set();
  }
}

// The link with the longest backlog decides when a rebuild ends, so it must never idle.
std::vector<PlanRunner::WaitingPlan*> PlanRunner::SortWaitingPlans() {
  std::vector<WaitingPlan*> plans;
  for (WaitingPlan* waiting : waiting_plans_) {
    if (!waiting->grant) plans.push_back(waiting);
  }
  if (plans.size() < 2) return plans;
  std::vector<double> backlog_bytes(scheduler_.remaining_bytes().begin(),
                                    scheduler_.remaining_bytes().end());
  for (const WaitingPlan* waiting : plans) {
    for (const LinkDemand& demand : waiting->transfer.demand) {
      backlog_bytes[demand.link] += demand.wire_bytes;
    }
  }
  for (WaitingPlan* waiting : plans) {
    waiting->backlog_s = 0;
    float max_bytes = 0;
    for (const LinkDemand& demand : waiting->transfer.demand) {
      if (GetLinkKind(demand.link) != LinkKind::kDisk)
        max_bytes = std::max(max_bytes, demand.wire_bytes);
    }
    for (const LinkDemand& demand : waiting->transfer.demand) {
      if (demand.wire_bytes < kMinPayloadFraction * max_bytes) continue;
      waiting->backlog_s =
          std::max(waiting->backlog_s,
                   backlog_bytes[demand.link] / scheduler_.ledger().GetBudget(demand.link));
    }
  }
  std::ranges::sort(plans, {}, [](const WaitingPlan* waiting) {
    return std::pair(waiting->rank, -waiting->backlog_s);
  });
  return plans;
}

}  // namespace stripeline
