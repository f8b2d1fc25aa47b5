#include "dispatch/plan_runner.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace stripeline {
namespace {

// A plan starts once it gets this fraction of an equal part of its slowest link.
constexpr double kMinPartFraction = 0.65;
// What all plans together take of a link. The rest is for the acknowledgements of plans in the
// opposite direction, which could otherwise not start.
constexpr double kTotalSpeedFraction = 0.92;
// Small equal grants fill the links better than a few large ones. See journal/repair.md.
constexpr double kMaxPlansPerLink = 4;
// A grant never grows, so a plan that starts at a fraction of a slow link would leave the rest idle
// for minutes. Such a link runs fewer plans.
constexpr double kMinBytesPerSecondPerPlan = 250e3;
// The ledger also frees capacity as time passes.
constexpr Duration kRetryInterval = 200ms;

}  // namespace

double GetPlansPerLink(const Topology& topology, const LinkLedger& ledger,
                       std::span<const Flow> flows) {
  double plan_count = kMaxPlansPerLink;
  for (const Flow& flow : flows) {
    topology.VisitPath(flow.source, flow.destination, [&](LinkId link) {
      plan_count = std::min(plan_count, ledger.GetCap(link) / kMinBytesPerSecondPerPlan);
    });
  }
  return std::max(1.0, std::floor(plan_count));
}

PlanRunner::PlanRunner(ControlChannel& channel, const LedgerOptions& ledger_options,
                       TimePoint links_idle_at)
    : channel_(channel),
      ledger_(channel.directory().topology(), ledger_options),
      claims_(channel.directory().topology(), ledger_),
      links_idle_at_(links_idle_at) {
  channel.directory().Subscribe({.on_topology_change = [this] { ledger_.RefreshBudgets(); }});
}

Task<std::optional<Grant>> PlanRunner::AcquireGrant(const Plan& plan, int rank, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const std::vector<Flow> flows = ListFlows(plan);
  const double plans_per_link = GetPlansPerLink(directory().topology(), ledger_, flows);
  const double min_speed_fraction = kMinPartFraction * kTotalSpeedFraction / plans_per_link;
  ++plan_count_;
  const std::vector<LinkId> claimed_links = claims_.Add(flows, rank);
  if (Clock::now() < links_idle_at_) co_await SleepUntil(links_idle_at_);
  std::optional<Grant> grant;
  while (Clock::now() < deadline) {
    if (!claims_.IsBlocked(flows, rank)) {
      ledger_.AdvanceTime(Clock::now());
      const double sharing_count = std::min(static_cast<double>(plan_count_), plans_per_link);
      grant = ledger_.Acquire(flows, min_speed_fraction, kTotalSpeedFraction / sharing_count);
      if (grant) break;
    }
    co_await capacity_released_.WaitFor(kRetryInterval);
  }
  claims_.Remove(claimed_links, rank);
  if (!grant) --plan_count_;
  co_return grant;
}

void PlanRunner::ReleaseGrant(Grant& grant) {
  ledger_.AdvanceTime(Clock::now());
  ledger_.Release(grant);
  --plan_count_;
}

std::shared_ptr<PlanExecution> PlanRunner::CreateExecution(const Plan& plan, PlanBindings bindings,
                                                           Grant& grant) {
  const std::vector<Flow> flows = ListFlows(plan);
  std::vector<GrantedFlow> granted_flows;
  granted_flows.reserve(flows.size());
  for (size_t index = 0; index < flows.size(); ++index) {
    granted_flows.push_back({.flow = flows[index],
                             .rate = grant.flows[index].rate,
                             .frame_segments = grant.flows[index].cost.frame_segments});
  }
  bindings.get_address = [this](NodeId node) { return directory().GetAddress(node); };
  const auto release_flow = [this, &grant](size_t flow_index) {
    ledger_.AdvanceTime(Clock::now());
    ledger_.ReleaseFlow(grant, flow_index);
    capacity_released_.NotifyAll();
  };
  return std::make_shared<PlanExecution>(channel_, CompilePlan(plan, bindings),
                                         std::move(granted_flows), release_flow);
}

}  // namespace stripeline
