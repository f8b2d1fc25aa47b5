#include "scheduling/candidate.h"

#include <algorithm>
#include <cmath>

#include "placement/random.h"
#include "planning/flow_pace.h"
#include "planning/planner.h"

namespace stripeline {
namespace {

// A shorter attempt would lose too large a part of its grant to its start and end.
constexpr Duration kMinTargetDuration = 1500ms;
// A plan with many flows on a link takes a larger part of it, so that allowances stay below 4%.
constexpr double kMinRatePerAllowance = 25;
// The rest of a link is for the acknowledgements of flows in the other direction.
constexpr double kForwardFraction = 0.97;
constexpr double kMinCost = 1e-12;

constexpr double kConcurrencyUnitRate = 1'300'000;
constexpr double kMaxConcurrency = 5;
// A second plan covers the start and end of the first, so the count is rounded up early.
constexpr double kConcurrencyRoundingBias = 0.2;

// Returns how many plans with `link_count` contended links should share a link with `budget`.
// Capacity between plans falls with their count and allowances grow with it, so the best count goes
// with the square root of the budget. A plan that needs more links at once is harder to fit.
double GetTargetConcurrency(double budget, size_t link_count) {
  const double count = std::sqrt(budget * static_cast<double>(link_count) / kConcurrencyUnitRate);
  return std::clamp(std::round(count + kConcurrencyRoundingBias), 1.0, kMaxConcurrency);
}

}  // namespace

void CandidatePlanner::RefreshDisks() {
  has_limited_disks_ = std::ranges::any_of(context_.topology->links(), [this](LinkId link) {
    return GetLinkKind(link) == LinkKind::kDisk && !std::isinf(context_.ledger->GetBudget(link));
  });
}

absl::StatusOr<std::unique_ptr<Candidate>> CandidatePlanner::PlanCandidate(
    StripeIndex stripe, std::span<const double> prices) {
  const BatchOptions& options = *context_.options;
  const StripeQueue& queue = *context_.queue;
  // A link-blind strategy gets the same plan again unless an attempt has failed.
  const uint64_t variant = UsesPrices(options.strategy)
                               ? ++plan_count_
                               : static_cast<uint64_t>(queue.failure_count(stripe));
  const uint64_t seed = MixBits(MixBits(options.striping.seed + stripe) + variant);
  const PlanningContext planning = {.topology = context_.topology,
                                    .prices = prices,
                                    .peak_weight = context_.pricer->peak_weight(),
                                    .max_pieces_per_rack = options.striping.max_pieces_per_rack,
                                    .makespan_s = context_.pricer->first_makespan_s()};
  auto candidate = std::make_unique<Candidate>();
  candidate->stripe = stripe;
  ASSIGN_OR_RETURN(Plan plan,
                   PlanStripe(options.strategy, GatherBlocks(queue.group(stripe), queue.blocks()),
                              planning, seed));
  SetPlan(*candidate, std::move(plan));
  candidate->live_holder_count = context_.nodes->CountLiveHolders(candidate->plan);
  candidate->target_speed = ComputeTargetSpeed(*candidate);
  candidate->cost = ComputeCost(*candidate);
  return candidate;
}

void CandidatePlanner::SetPlan(Candidate& candidate, Plan plan) const {
  candidate.plan = std::move(plan);
  candidate.flows = ListFlows(candidate.plan);
  std::vector<LinkBytes> disks;
  if (has_limited_disks_) {
    disks = ComputeLinkBytes(candidate.plan, *context_.topology);
    std::erase_if(disks, [this](const LinkBytes& entry) {
      return GetLinkKind(entry.link) != LinkKind::kDisk ||
             std::isinf(context_.ledger->GetBudget(entry.link));
    });
  }
  candidate.grant = context_.ledger->CreateGrant(candidate.flows, disks);
  for (size_t index = 0; index < candidate.flows.size(); ++index) {
    candidate.grant.flows[index].paced_bytes /=
        GetFlowTimeFraction(candidate.plan, candidate.flows[index]);
  }
  candidate.demand = context_.ledger->ComputeDemand(candidate.grant);
  candidate.contended_count = context_.pricer->MoveContendedFirst(candidate.demand);
}

bool CandidatePlanner::IsCurrent(const Candidate& candidate) const {
  return context_.nodes->CanRunPlan(candidate.plan) &&
         context_.nodes->CountLiveHolders(candidate.plan) <= candidate.live_holder_count;
}

bool CandidatePlanner::HasRecentlyDownHolder(StripeIndex stripe) const {
  const StripeQueue& queue = *context_.queue;
  if (!context_.nodes->has_recent_outage()) return false;
  return std::ranges::any_of(queue.group(stripe).blocks, [&](BlockIndex index) {
    return std::ranges::any_of(queue.blocks()[index].holders, [&](NodeId node) {
      return node != kNoNode && context_.nodes->IsRecentlyDown(node);
    });
  });
}

double CandidatePlanner::ComputeTargetSpeed(const Candidate& candidate) const {
  double speed = 1 / ToSeconds(kMinTargetDuration);
  for (const LinkDemand& entry : candidate.demand) {
    const double budget = context_.ledger->GetBudget(entry.link);
    const double share =
        kForwardFraction * budget / GetTargetConcurrency(budget, candidate.contended_count);
    const double charge = std::max(share, kMinRatePerAllowance * entry.allowance_bytes);
    speed = std::min(speed, (std::min(charge, budget) - entry.allowance_bytes) / entry.paced_bytes);
  }
  return std::max(speed, 0.0) / context_.concurrency_factor;
}

double CandidatePlanner::ComputeCost(const Candidate& candidate) const {
  double duration_s = 0;
  for (const LinkDemand& entry : candidate.demand) {
    duration_s = std::max(duration_s, entry.wire_bytes / context_.ledger->GetBudget(entry.link));
  }
  return context_.pricer->GetCost(candidate.demand) +
         (context_.pricer->peak_weight() * duration_s) + kMinCost;
}

}  // namespace stripeline
