#include "scheduling/hedging.h"

#include <algorithm>
#include <vector>

#include "planning/plan_validator.h"

namespace stripeline {
namespace {

// The time that a hedge must be expected to save. See journal/slow-machines.md.
constexpr Duration kMinSavedTime = 500ms;
constexpr double kUsedRateFraction = 0.75;
// This many hedges may always run. Until hedges lose, so may one for each kAttemptsPerHedge
// attempts.
constexpr size_t kBaseHedgeCount = 4;
constexpr size_t kAttemptsPerHedge = 32;

std::vector<NodeId> ListActiveNodes(const Transfer& transfer) {
  std::vector<NodeId> nodes;
  for (const FlowGrant& flow : transfer.grant.flows) {
    if (!flow.is_released) nodes.insert(nodes.end(), {flow.source, flow.destination});
  }
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

// Includes the cluster's.
double GetMaxSlowdown(const SlowdownEstimator& slowdowns, std::span<const NodeId> nodes) {
  double slowdown = 1;
  for (const NodeId node : nodes) slowdown = std::max(slowdown, slowdowns.GetNodeSlowdown(node));
  return slowdown * slowdowns.GetClusterSlowdown();
}

// Returns the speed at which `transfer` would take most of the unreserved rate of its busiest link.
double GetExpectedSpeed(const TransferScheduler& transfers, const Transfer& transfer) {
  double plans_per_s = kUnlimitedRate;
  for (const LinkDemand& demand : transfer.demand) {
    plans_per_s =
        std::min(plans_per_s, transfers.GetUnreservedRate(demand.link) / demand.paced_bytes);
  }
  return std::max(transfers.GetTargetSpeed(transfer), kUsedRateFraction * plans_per_s);
}

}  // namespace

std::unique_ptr<Candidate> PlanHedge(const BatchContext& context, CandidatePool& pool,
                                     StripeIndex stripe, TransferId id, TimePoint now) {
  const TransferScheduler& transfers = *context.transfers;
  const Transfer* transfer = transfers.Find(id);
  if (transfer == nullptr) return nullptr;
  const std::vector<NodeId> active_nodes = ListActiveNodes(*transfer);
  const TransferProgress progress = transfers.GetProgress(id);
  // The spare replicas of a stalled node cannot be deleted before it is back either.
  if (active_nodes.empty() || progress.plans_per_s == 0) return nullptr;

  // In multiples of its granted time. A transfer that is later than the cluster's median is
  // expected to need that delay once more.
  const double used_time = 1 - progress.GetRemainingFraction(now);
  const double total_time = std::max(GetMaxSlowdown(*context.slowdowns, active_nodes),
                                     (2 * used_time) - context.slowdowns->GetClusterSlowdown());
  const double max_duration_s =
      ((total_time - used_time) / progress.plans_per_s) - ToSeconds(kMinSavedTime);
  if (max_duration_s < context.pricer->reference_backlog_s()) return nullptr;

  for (const auto avoided_nodes : {std::span<const NodeId>(), std::span(active_nodes)}) {
    auto planned = pool.PlanCandidateWithoutNodes(stripe, avoided_nodes);
    if (!planned.ok()) return nullptr;
    const Candidate& hedge = **planned;
    const std::vector<NodeId> nodes = ListActiveNodes(hedge.transfer);
    double slowdown = GetMaxSlowdown(*context.slowdowns, nodes);
    if (std::ranges::find_first_of(nodes, active_nodes) != nodes.end() && used_time > 1) {
      slowdown = std::max(slowdown, total_time);
    }
    if (transfers.CanAdmit(hedge.transfer) &&
        slowdown < max_duration_s * GetExpectedSpeed(transfers, hedge.transfer) &&
        !context.nodes->WaitsForStalledNode(hedge.plan) &&
        ValidatePlan(hedge.plan, *context.topology, context.options->striping.max_pieces_per_rack)
            .ok()) {
      return *std::move(planned);
    }
  }
  return nullptr;
}

void HedgeThrottle::RecordOutcome(bool has_hedge_won) {
  if (!has_hedge_won) {
    ++lost_count_;
  } else if (lost_count_ > 0) {
    --lost_count_;
  }
}

size_t HedgeThrottle::GetLimit(size_t attempt_count) const {
  const size_t further_count = attempt_count / kAttemptsPerHedge;
  return kBaseHedgeCount + further_count - std::min(lost_count_, further_count);
}

}  // namespace stripeline
