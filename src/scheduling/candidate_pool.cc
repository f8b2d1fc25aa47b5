#include "scheduling/candidate_pool.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/units.h"
#include "scheduling/prefetch.h"

namespace stripeline {
namespace {

constexpr size_t kPoolSize = 6144;
constexpr size_t kMinRackPoolSize = 24;
constexpr size_t kMaxPlansPerRefill = 512;

constexpr Duration kHolderWaitTime = 1s;

constexpr size_t kMaxScanCount = 8;
constexpr uint64_t kMaxBackoffPolls = 64;
// A list is searched once its link has this part of one candidate's rate unreserved.
constexpr double kMinUnreservedFraction = 0.5;
// The limits of a fit. They grow while a list finds nothing, by this much over the batch's
// remaining time, since a plan that needs several full links would otherwise start last.
constexpr double kMaxExtraCost = 0.5;
constexpr double kMaxOversubscription = 0.15;
constexpr double kAgingGain = 0.5;

// Planner calls beyond each stripe's first are limited per stripe, per batch and per second.
constexpr double kMaxPlannerCallsPerStripe = 32;
constexpr double kMaxPlannerCallsPerBatch = 1e6;
constexpr double kMaxPlannerCallsPerSecond = 4000;
constexpr double kMinPlannerCallBurst = 32;
constexpr Duration kPlannerCallBurstTime = 50ms;
// While most stripes are still queued, those that enter the pool do the balancing.
constexpr double kRebalancingFraction = 0.4;
constexpr double kLargeBatchRebalancingFraction = 0.05;

// Starts loading what PlanFitter reads of each candidate.
void PrefetchFlows(std::span<const std::unique_ptr<Candidate>> candidates) {
  for (const auto& candidate : candidates) __builtin_prefetch(candidate.get());
  for (const auto& candidate : candidates) {
    PrefetchRange(candidate->flows);
    PrefetchRange(candidate->grant.flows);
    PrefetchRange(candidate->plan.outputs);
  }
}

}  // namespace

CandidatePool::CandidatePool(const BatchContext& context)
    : context_(context), planner_(context), fitter_(context) {
  RefreshTargetSpeeds();
}

bool CandidatePool::Refill(TimePoint now, bool has_attempts_in_flight) {
  StripeQueue& queue = *context_.queue;
  const size_t rack_count = queue.queue_count();
  const size_t rack_limit = std::max(kMinRackPoolSize, kPoolSize / rack_count);
  rack_candidate_counts_.resize(rack_count);
  size_t plan_count = 0;
  for (size_t full_count = 0; full_count < rack_count && queue.queued_count() > 0;) {
    if (plan_count == kMaxPlansPerRefill) return true;
    if (++refill_cursor_ >= rack_count) refill_cursor_ = 0;
    const auto rack = static_cast<RackId>(refill_cursor_);
    const StripeIndex stripe =
        rack_candidate_counts_[rack] < rack_limit ? queue.TakeStripe(rack) : kNoStripe;
    if (stripe == kNoStripe) {
      ++full_count;
      continue;
    }
    full_count = 0;
    ++plan_count;
    // A plan without one of the holders can cost several times as much, often on a slow uplink. So
    // a stripe waits out a short outage as long as other stripes keep the links busy.
    if (size() >= rack_count && planner_.HasRecentlyDownHolder(stripe)) {
      queue.Postpone(stripe, now + kHolderWaitTime);
      continue;
    }
    auto candidate = planner_.PlanCandidate(stripe, context_.pricer->GetBalancedPrices());
    if (candidate.ok()) {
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

void CandidatePool::AdmitCandidates(TimePoint now, AdmitFunction admit) {
  ++poll_count_;
  EarnPlannerCalls(now);
  std::vector<WaitList*> lists = SelectListsToServe();
  if (!lists.empty()) fitter_.RefreshOpenRacks();
  bool is_open = true;
  while (is_open && !lists.empty()) {
    std::erase_if(lists, [&](WaitList* list) {
      std::unique_ptr<Candidate> candidate = is_open ? TakeFittingCandidate(*list, now) : nullptr;
      if (candidate == nullptr) return true;
      is_open = admit(std::move(candidate));
      return false;
    });
  }
  RebalanceCandidates();
}

void CandidatePool::DropStripe(StripeIndex stripe) {
  const auto entry = dominant_links_.find(stripe);
  if (entry == dominant_links_.end()) return;
  WaitList& list = FindOrAddList(entry->second);
  const auto position = std::ranges::find(list.candidates, stripe, &Candidate::stripe);
  Extract(list, static_cast<size_t>(position - list.candidates.begin()));
  context_.queue->Requeue(stripe);
}

void CandidatePool::RefreshTargetSpeeds() {
  planner_.RefreshDisks();
  for (WaitList& list : wait_lists_) {
    list.min_rate =
        std::min(list.min_rate, kMinUnreservedFraction * context_.ledger->GetBudget(list.link));
    for (const auto& candidate : list.candidates) {
      candidate->target_speed = planner_.ComputeTargetSpeed(*candidate);
    }
  }
}

std::string CandidatePool::DescribeInsufficientBudget() const {
  for (const WaitList& list : wait_lists_) {
    if (list.candidates.empty()) continue;
    for (const LinkDemand& entry : list.candidates.front()->demand) {
      const double budget = context_.ledger->GetBudget(entry.link);
      if (budget > entry.allowance_bytes) continue;
      return absl::StrCat("the budget of ", context_.topology->GetLinkName(entry.link), " is ",
                          FormatRate(budget), ", but the flows of one stripe need more than ",
                          FormatRate(entry.allowance_bytes), "; raise its share");
    }
  }
  return "";
}

void CandidatePool::Insert(std::unique_ptr<Candidate> candidate) {
  context_.pricer->AddBacklog(candidate->demand, 1);
  // A plan without flows waits anywhere.
  LinkDemand dominant = {.link = GetUplinkOut(0)};
  double highest_weight = 0;
  for (const LinkDemand& entry : candidate->demand) {
    const double weight = entry.wire_bytes / context_.ledger->GetBudget(entry.link) *
                          context_.pricer->GetBacklogSeconds(entry.link);
    if (weight <= highest_weight) continue;
    highest_weight = weight;
    dominant = entry;
  }
  WaitList& list = FindOrAddList(dominant.link);
  list.min_rate = kMinUnreservedFraction * candidate->target_speed * dominant.paced_bytes;
  dominant_links_[candidate->stripe] = dominant.link;
  ++rack_candidate_counts_[context_.queue->group(candidate->stripe).source_rack];
  list.candidates.push_back(std::move(candidate));
}

std::unique_ptr<Candidate> CandidatePool::Extract(WaitList& list, size_t index) {
  std::unique_ptr<Candidate> candidate = std::move(list.candidates[index]);
  list.candidates.erase(list.candidates.begin() + static_cast<ptrdiff_t>(index));
  may_have_empty_list_ |= list.candidates.empty();
  context_.pricer->AddBacklog(candidate->demand, -1);
  dominant_links_.erase(candidate->stripe);
  --rack_candidate_counts_[context_.queue->group(candidate->stripe).source_rack];
  return candidate;
}

CandidatePool::WaitList& CandidatePool::FindOrAddList(LinkId link) {
  const auto list = std::ranges::find(wait_lists_, link, &WaitList::link);
  return list != wait_lists_.end() ? *list : wait_lists_.emplace_back(WaitList{.link = link});
}

std::vector<CandidatePool::WaitList*> CandidatePool::SelectListsToServe() {
  if (std::exchange(may_have_empty_list_, false)) {
    std::erase_if(wait_lists_, [](const WaitList& list) { return list.candidates.empty(); });
  }
  std::vector<std::tuple<double, LinkId, WaitList*>> backlogs;
  for (WaitList& list : wait_lists_) {
    const double unreserved_rate = context_.reservations->GetUnreservedRate(list.link);
    if ((unreserved_rate > list.unreserved_rate_at_failure || poll_count_ >= list.resume_poll) &&
        unreserved_rate >= list.min_rate) {
      backlogs.emplace_back(context_.pricer->GetBacklogSeconds(list.link), list.link, &list);
    }
  }
  std::ranges::sort(backlogs, std::greater());
  std::vector<WaitList*> lists;
  lists.reserve(backlogs.size());
  for (const auto& [backlog_s, link, list] : backlogs) lists.push_back(list);
  return lists;
}

std::unique_ptr<Candidate> CandidatePool::TakeFittingCandidate(WaitList& list, TimePoint now) {
  const double unreserved_rate = context_.reservations->GetUnreservedRate(list.link);
  if (unreserved_rate < list.min_rate) return nullptr;
  const double age =
      kAgingGain * ToSeconds(now - list.first_failure_time.value_or(now)) /
      std::max(context_.pricer->longest_backlog_s(), context_.pricer->reference_backlog_s());
  FitLimits limits = {.max_extra_cost = kMaxExtraCost + age,
                      .max_oversubscription = kMaxOversubscription + age,
                      .served_link = list.link};
  std::optional<PlanFit> best;
  size_t best_index = 0;
  const size_t count = std::min(list.candidates.size(), kMaxScanCount);
  PrefetchFlows(std::span(list.candidates).first(count));
  for (size_t index = 0; index < count && limits.max_extra_cost > 0; ++index) {
    const Candidate& candidate = *list.candidates[index];
    if (candidate.target_speed <= 0) continue;
    if (std::optional<PlanFit> fit = fitter_.FitCandidate(candidate, limits)) {
      limits.max_extra_cost = fit->extra_cost;
      best = std::move(fit);
      best_index = index;
    }
  }
  if (best) {
    list.backoff_polls = 0;
    list.resume_poll = poll_count_;
    list.first_failure_time.reset();
    return TakeCandidate(list, best_index, *best);
  }
  list.backoff_polls = std::min((2 * list.backoff_polls) + 1, kMaxBackoffPolls);
  list.resume_poll = poll_count_ + list.backoff_polls;
  list.unreserved_rate_at_failure = unreserved_rate;
  if (!list.first_failure_time) list.first_failure_time = now;
  std::ranges::rotate(list.candidates, list.candidates.begin() + static_cast<ptrdiff_t>(count));
  return nullptr;
}

std::unique_ptr<Candidate> CandidatePool::TakeCandidate(WaitList& list, size_t index,
                                                        const PlanFit& fit) {
  std::unique_ptr<Candidate> candidate = Extract(list, index);
  if (!fit.reroutes.empty()) planner_.SetPlan(*candidate, ApplyReroutes(*candidate, fit));
  if (!planner_.IsCurrent(*candidate)) {
    context_.queue->Requeue(candidate->stripe);
    return nullptr;
  }
  context_.pricer->AddBacklog(candidate->demand, 1);
  return candidate;
}

void CandidatePool::EarnPlannerCalls(TimePoint now) {
  if (!UsesPrices(context_.options->strategy)) return;
  const StripeQueue& queue = *context_.queue;
  const double calls_per_stripe =
      std::min(kMaxPlannerCallsPerStripe, kMaxPlannerCallsPerBatch * kStripeBlockCount /
                                              static_cast<double>(queue.blocks().size() + 1));
  const double stripes_per_second =
      static_cast<double>(queue.open_count()) / context_.pricer->reference_backlog_s();
  const double rate = std::min(kMaxPlannerCallsPerSecond, calls_per_stripe * stripes_per_second);
  const double limit = std::max(kMinPlannerCallBurst, rate * ToSeconds(kPlannerCallBurstTime));
  const double earned = rate * ToSeconds(now - std::exchange(last_poll_time_, now));
  const double rebalancing_fraction =
      queue.queued_count() > size() ? kLargeBatchRebalancingFraction : kRebalancingFraction;
  rebalancing_calls_ = std::min(limit, rebalancing_calls_ + (rebalancing_fraction * earned));
}

// Takes the list with the longer backlog of two, so that the lists that are behind get most calls.
CandidatePool::WaitList& CandidatePool::DrawListToRebalance() {
  const auto get_priority = [this](size_t index) {
    const WaitList& list = wait_lists_[index];
    return list.candidates.empty() ? -1 : context_.pricer->GetBacklogSeconds(list.link);
  };
  const size_t first = random_.DrawIndex(wait_lists_.size());
  const size_t second = random_.DrawIndex(wait_lists_.size());
  return wait_lists_[get_priority(first) > get_priority(second) ? first : second];
}

void CandidatePool::RebalanceCandidates() {
  for (; rebalancing_calls_ >= 1 && size() > 0; rebalancing_calls_ -= 1) {
    WaitList& list = DrawListToRebalance();
    if (list.candidates.empty()) continue;
    std::unique_ptr<Candidate> waiting = Extract(list, 0);
    auto candidate = planner_.PlanCandidate(waiting->stripe, context_.pricer->GetBalancedPrices());
    waiting->cost = planner_.ComputeCost(*waiting);
    const bool is_better = candidate.ok() && (*candidate)->cost < waiting->cost;
    Insert(is_better ? *std::move(candidate) : std::move(waiting));
  }
}

}  // namespace stripeline
