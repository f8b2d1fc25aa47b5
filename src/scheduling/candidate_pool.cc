#include "scheduling/candidate_pool.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/units.h"
#include "planning/planner.h"

namespace stripeline {
namespace {

// journal/scheduler-design.md has the measurements behind these constants.
constexpr size_t kPoolSize = 6144;
// Bounds the time of one poll.
constexpr size_t kMaxPlansPerPoll = 512;
// A rack's weight is updated once it is off by this fraction.
constexpr double kWeightTolerance = 0.02;
// The candidates of a list that are compared for one admission.
constexpr size_t kScanCount = 16;
// The whole pool is planned again this often in the batch's remaining time.
constexpr double kRebalancingPassCount = 13;
// A candidate that needs a link for over this part of the batch's remaining time goes ahead of
// shorter ones, so that it does not run alone at the end.
constexpr double kLongCandidateFraction = 1.0 / 30;

}  // namespace

bool CandidatePool::Refill(TimePoint now, bool has_attempts_in_flight) {
  StripeQueue& queue = *context_.queue;
  const size_t rack_count = queue.queue_count();
  const size_t rack_limit = (kPoolSize / rack_count) + 1;
  samples_.resize(rack_count);
  UpdateWeights(rack_limit);
  size_t plan_count = 0;
  for (size_t full_count = 0; full_count < rack_count && queue.queued_count() > 0;) {
    if (plan_count == kMaxPlansPerPoll) return true;
    if (++refill_cursor_ >= rack_count) refill_cursor_ = 0;
    const auto rack = static_cast<RackId>(refill_cursor_);
    const StripeIndex stripe =
        samples_[rack].candidate_count < rack_limit ? queue.TakeStripe(rack) : kNoStripe;
    if (stripe == kNoStripe) {
      ++full_count;
      continue;
    }
    full_count = 0;
    ++plan_count;
    if (auto candidate = PlanCandidate(stripe); candidate.ok()) {
      Insert(*std::move(candidate));
    } else {
      // Attempts in flight hold reservations and will free spare replicas.
      const bool may_get_space =
          has_attempts_in_flight && absl::IsResourceExhausted(candidate.status());
      queue.RetryLater(stripe, std::string(candidate.status().message()), !may_get_space, now);
    }
  }
  return false;
}

void CandidatePool::Rebalance(TimePoint now) {
  const double elapsed_s = ToSeconds(now - last_rebalance_time_.value_or(now));
  last_rebalance_time_ = now;
  if (!UsesPrices(context_.options->strategy) || size() == 0) return;
  const auto pool_size = static_cast<double>(size());
  const double pass_count =
      kRebalancingPassCount * elapsed_s / context_.pricer->reference_backlog_s();
  rebalancing_calls_ = std::min<double>(
      rebalancing_calls_ + (std::min(pass_count, 1.0) * pool_size), kMaxPlansPerPoll);
  if (rebalancing_calls_ < 1) return;
  std::vector<LinkId> links;
  for (const auto& [link, list] : wait_lists_) {
    if (!list.empty()) links.push_back(link);
  }
  for (; rebalancing_calls_ >= 1; rebalancing_calls_ -= 1) {
    // The longer backlog of two, so that the lists that are behind get most calls.
    const LinkId link = std::ranges::max(
        {links[random_.DrawIndex(links.size())], links[random_.DrawIndex(links.size())]}, {},
        [this](LinkId drawn) { return context_.pricer->GetBacklogSeconds(drawn); });
    WaitList& list = wait_lists_[link];
    if (list.empty()) continue;
    std::unique_ptr<Candidate> waiting = Extract(list, random_.DrawIndex(list.size()));
    auto candidate = PlanCandidate(waiting->stripe);
    waiting->cost = GetCost(waiting->transfer);
    const bool is_better = candidate.ok() && (*candidate)->cost < waiting->cost;
    Insert(is_better ? *std::move(candidate) : std::move(waiting));
  }
}

void CandidatePool::AdmitCandidates(AdmitFunction admit) {
  std::vector<std::pair<double, LinkId>> backlogs;
  absl::erase_if(wait_lists_, [](const auto& entry) { return entry.second.empty(); });
  for (const auto& [link, list] : wait_lists_) {
    if (!context_.transfers->HasUnreservedRate(link)) continue;
    backlogs.emplace_back(context_.pricer->GetBacklogSeconds(link), link);
  }
  std::ranges::sort(backlogs, std::greater());
  fitter_.RefreshOpenRacks();
  bool is_open = true;
  while (is_open && !backlogs.empty()) {
    std::erase_if(backlogs, [&](const auto& entry) {
      auto candidate = is_open ? TakeFittingCandidate(entry.second) : nullptr;
      if (candidate == nullptr) return true;
      is_open = admit(std::move(candidate));
      return false;
    });
  }
}

void CandidatePool::DropStripe(StripeIndex stripe) {
  const auto entry = dominant_links_.find(stripe);
  if (entry == dominant_links_.end()) return;
  WaitList& list = wait_lists_[entry->second];
  const auto position = std::ranges::find(list, stripe, &Candidate::stripe);
  Extract(list, static_cast<size_t>(position - list.begin()));
  context_.queue->Requeue(stripe);
}

void CandidatePool::DropOversizedCandidates() {
  for (auto& [link, list] : wait_lists_) {
    for (size_t index = list.size(); index-- > 0;) {
      if (!context_.transfers->HasOversizedFrames(list[index]->transfer)) continue;
      context_.queue->Requeue(Extract(list, index)->stripe);
    }
  }
}

std::string CandidatePool::DescribeInsufficientBudget() const {
  for (const auto& [link, list] : wait_lists_) {
    if (list.empty()) continue;
    for (const LinkDemand& entry : list.front()->transfer.demand) {
      const double budget = context_.transfers->ledger().GetBudget(entry.link);
      if (budget > entry.allowance_bytes) continue;
      return absl::StrCat("the budget of ", context_.topology->GetLinkName(entry.link), " is ",
                          FormatRate(budget), ", but the flows of one stripe need more than ",
                          FormatRate(entry.allowance_bytes), "; raise its share");
    }
  }
  return "";
}

bool CandidatePool::CanPlanWithoutNode(StripeIndex stripe, NodeId node) {
  return PlanWithoutNodes(stripe, {&node, 1}).ok();
}

absl::StatusOr<Plan> CandidatePool::PlanWithoutNodes(StripeIndex stripe,
                                                     std::span<const NodeId> nodes) {
  const BatchOptions& options = *context_.options;
  const StripeQueue& queue = *context_.queue;
  // A link-blind strategy gets the same plan again unless an attempt has failed.
  const uint64_t variant = UsesPrices(options.strategy)
                               ? ++plan_count_
                               : static_cast<uint64_t>(queue.failure_count(stripe));
  const uint64_t seed = MixBits(MixBits(options.striping.seed + stripe) + variant);
  const PlanningContext planning = {.topology = context_.topology,
                                    .prices = context_.pricer->GetPrices(),
                                    .peak_weight = context_.pricer->peak_weight(),
                                    .max_pieces_per_rack = options.striping.max_pieces_per_rack,
                                    .keeps_rack_margin = options.keeps_rack_margin.value_or(false),
                                    .makespan_s = context_.pricer->makespan_s(),
                                    .node_slowdowns = context_.slowdowns->node_slowdowns()};
  return context_.nodes->PlanWithoutNodes(nodes, [&] {
    return PlanStripe(options.strategy, GatherBlocks(queue.group(stripe), queue.blocks()), planning,
                      seed);
  });
}

absl::StatusOr<Plan> CandidatePool::PlanAroundSuspects(StripeIndex stripe,
                                                       std::span<const NodeId> suspects) {
  absl::StatusOr<Plan> plan = PlanWithoutNodes(stripe, {});
  if (!plan.ok()) return plan;
  std::vector<NodeId> avoided_nodes;
  for (const NodeId node : suspects) {
    avoided_nodes.push_back(node);
    if (auto alternative = PlanWithoutNodes(stripe, avoided_nodes); alternative.ok()) {
      plan = std::move(alternative);
    } else {
      avoided_nodes.pop_back();
    }
  }
  return plan;
}

absl::StatusOr<std::unique_ptr<Candidate>> CandidatePool::PlanCandidate(StripeIndex stripe) {
  const std::vector<NodeId> suspects = context_.broken_flows->ListSuspects(stripe);
  ASSIGN_OR_RETURN(Plan plan, PlanAroundSuspects(stripe, suspects));
  auto candidate = MakeCandidate(stripe, std::move(plan));
  candidate->has_suspects = !suspects.empty();
  return candidate;
}

absl::StatusOr<std::unique_ptr<Candidate>> CandidatePool::PlanCandidateWithoutNodes(
    StripeIndex stripe, std::span<const NodeId> nodes) {
  ASSIGN_OR_RETURN(Plan plan, PlanWithoutNodes(stripe, nodes));
  return MakeCandidate(stripe, std::move(plan));
}

std::unique_ptr<Candidate> CandidatePool::MakeCandidate(StripeIndex stripe, Plan plan) const {
  auto candidate = std::make_unique<Candidate>();
  candidate->stripe = stripe;
  candidate->plan = std::move(plan);
  candidate->transfer = context_.transfers->CreateTransfer(candidate->plan);
  candidate->live_holder_count = context_.nodes->CountLiveHolders(candidate->plan);
  candidate->cost = GetCost(candidate->transfer);
  return candidate;
}

double CandidatePool::GetCost(const Transfer& transfer) const {
  return context_.pricer->GetCost(transfer.demand,
                                  context_.slowdowns->GetSenderSlowdown(transfer.flows));
}

CandidatePool::RackSample& CandidatePool::GetSample(const Candidate& candidate) {
  return samples_[context_.queue->group(candidate.stripe).source_rack];
}

void CandidatePool::UpdateWeights(size_t rack_limit) {
  std::vector<double> changes(samples_.size());
  bool is_stale = false;
  for (RackId rack = 0; rack < samples_.size(); ++rack) {
    const RackSample& sample = samples_[rack];
    const size_t waiting_count = sample.candidate_count + context_.queue->queued_count(rack);
    const double weight = static_cast<double>(waiting_count) / static_cast<double>(rack_limit);
    changes[rack] = std::max(weight, 1.0) - sample.weight;
    is_stale |= std::abs(changes[rack]) > kWeightTolerance * sample.weight;
  }
  if (!is_stale) return;
  for (const auto& [link, list] : wait_lists_) {
    for (const auto& candidate : list) {
      const double change = changes[context_.queue->group(candidate->stripe).source_rack];
      if (change != 0) context_.pricer->AddBacklog(candidate->transfer.demand, change);
    }
  }
  for (RackId rack = 0; rack < samples_.size(); ++rack) samples_[rack].weight += changes[rack];
}

void CandidatePool::Insert(std::unique_ptr<Candidate> candidate) {
  RackSample& sample = GetSample(*candidate);
  ++sample.candidate_count;
  context_.pricer->AddBacklog(candidate->transfer.demand, sample.weight);
  LinkId dominant_link = GetUplinkOut(0);  // A plan without flows waits anywhere.
  double highest_weight = 0;
  double duration_s = 0;
  for (const LinkDemand& entry : candidate->transfer.demand) {
    const double link_s =
        entry.wire_bytes / context_.transfers->ledger().GetDeliveredRate(entry.link);
    duration_s = std::max(duration_s, link_s);
    const double weight = link_s * context_.pricer->GetBacklogSeconds(entry.link);
    if (weight <= highest_weight) continue;
    highest_weight = weight;
    dominant_link = entry.link;
  }
  dominant_links_[candidate->stripe] = dominant_link;
  candidate->min_duration_s = duration_s;
  WaitList& list = wait_lists_[dominant_link];
  const auto is_shorter = [&](const auto& other) { return other->min_duration_s < duration_s; };
  const bool is_long = duration_s > kLongCandidateFraction * context_.pricer->reference_backlog_s();
  list.insert(is_long ? std::ranges::find_if(list, is_shorter) : list.end(), std::move(candidate));
}

std::unique_ptr<Candidate> CandidatePool::Extract(WaitList& list, size_t index) {
  std::unique_ptr<Candidate> candidate = std::move(list[index]);
  list.erase(list.begin() + static_cast<ptrdiff_t>(index));
  RackSample& sample = GetSample(*candidate);
  --sample.candidate_count;
  context_.pricer->AddBacklog(candidate->transfer.demand, -sample.weight);
  dominant_links_.erase(candidate->stripe);
  return candidate;
}

std::unique_ptr<Candidate> CandidatePool::TakeFittingCandidate(LinkId link) {
  WaitList& list = wait_lists_[link];
  const TransferScheduler& transfers = *context_.transfers;
  if (list.empty() || !transfers.HasUnreservedRate(link)) return nullptr;
  FitLimits limits = {.served_link = link};
  std::optional<PlanFit> best;
  size_t best_index = 0;
  const size_t count = std::min(list.size(), kScanCount);
  for (size_t index = 0; index < count && limits.max_extra_cost > 0; ++index) {
    Candidate& candidate = *list[index];
    if (candidate.budget_revision != transfers.budget_revision()) {
      candidate.budget_revision = transfers.budget_revision();
      candidate.target_plans_per_s = transfers.GetTargetSpeed(candidate.transfer);
    }
    if (candidate.target_plans_per_s <= 0 || context_.nodes->WaitsForStalledNode(candidate.plan))
      continue;
    if (std::optional<PlanFit> fit = fitter_.FitCandidate(candidate, limits)) {
      limits.max_extra_cost = fit->extra_cost;
      best = std::move(fit);
      best_index = index;
    }
  }
  if (!best) {
    for (size_t index = 0; index < count; ++index) {
      list.push_back(std::move(list.front()));
      list.pop_front();
    }
    return nullptr;
  }
  std::unique_ptr<Candidate> candidate = Extract(list, best_index);
  if (!best->reroutes.empty()) {
    candidate->plan = ApplyReroutes(*candidate, *best);
    candidate->transfer = context_.transfers->CreateTransfer(candidate->plan);
  }
  // A plan that was made without a holder that is back can cost several times as much.
  if (context_.nodes->CanRunPlan(candidate->plan) &&
      context_.nodes->CountLiveHolders(candidate->plan) <= candidate->live_holder_count) {
    return candidate;
  }
  context_.queue->Requeue(candidate->stripe);
  return TakeFittingCandidate(link);
}

}  // namespace stripeline
