#include "scheduling/candidate_pool.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace stripeline {
namespace {

constexpr size_t kPoolSize = 6144;
constexpr size_t kMinRackPoolSize = 24;
constexpr size_t kMaxPlansPerRefill = 512;

constexpr Duration kHolderWaitTime = 1s;

constexpr size_t kMaxScanCount = 16;
constexpr uint64_t kMaxBackoffPolls = 16;
constexpr double kMaxAdmissionSpeedFraction = 1.5;
constexpr double kQuotedSpeedFraction = 0.9;

constexpr size_t kMaxReplanCount = 4;
constexpr double kReplanBalanceDivisor = 8;
// A plan that fits now may cost this much more than the waiting one.
constexpr double kMaxReplanCostFactor = 1.2;

// Planner calls beyond each stripe's first are limited per stripe, per batch and per second.
constexpr double kMaxPlannerCallsPerStripe = 32;
constexpr double kMaxPlannerCallsPerBatch = 1e6;
constexpr double kMaxPlannerCallsPerSecond = 4000;
constexpr double kMinPlannerCallBurst = 32;
constexpr Duration kPlannerCallBurstTime = 50ms;
// While most stripes are still queued, those that enter the pool do the balancing.
constexpr double kRebalancingFraction = 0.4;
constexpr double kLargeBatchRebalancingFraction = 0.05;

}  // namespace

CandidatePool::CandidatePool(const BatchContext& context) : context_(context), planner_(context) {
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
  std::vector<LinkId> links = ListLinksToServe();
  bool is_open = true;
  while (is_open && !links.empty()) {
    std::erase_if(links, [&](LinkId link) {
      std::unique_ptr<Candidate> candidate = is_open ? FindFittingCandidate(link) : nullptr;
      if (candidate == nullptr) return true;
      context_.pricer->AddBacklog(candidate->demand, 1);
      const double speed = GetAdmissionSpeed(*candidate);
      is_open = admit(std::move(candidate), speed);
      return false;
    });
  }
  RebalanceCandidates();
}

void CandidatePool::AdmitByQuote(AdmitFunction admit) {
  std::vector<std::pair<double, WaitList*>> lists;
  for (const auto& [link, list] : list_order_) {
    if (!list->candidates.empty())
      lists.emplace_back(context_.pricer->GetBacklogSeconds(link), list);
  }
  std::ranges::sort(lists, std::greater(), [](const auto& entry) { return entry.first; });
  bool is_open = true;
  while (is_open && !lists.empty()) {
    std::erase_if(lists, [&](const auto& entry) {
      std::unique_ptr<Candidate> candidate = is_open ? FindByQuote(*entry.second) : nullptr;
      if (candidate == nullptr) return true;
      context_.solver->AddQuotedAttempt(candidate->GetContendedDemand(), candidate->cost,
                                        kQuotedSpeedFraction * candidate->target_speed);
      context_.pricer->AddBacklog(candidate->demand, 1);
      is_open = admit(std::move(candidate), 0);
      return false;
    });
  }
}

std::unique_ptr<Candidate> CandidatePool::FindByQuote(WaitList& list) {
  const size_t count = std::min(list.candidates.size(), kMaxScanCount);
  size_t best_index = count;
  double best_cost = 1;
  for (size_t index = 0; index < count; ++index) {
    const Candidate& candidate = *list.candidates[index];
    if (candidate.target_speed <= 0) continue;
    const double cost = context_.solver->QuoteCost(candidate.GetContendedDemand(), candidate.cost,
                                                   kQuotedSpeedFraction * candidate.target_speed);
    if (cost >= best_cost) continue;
    best_cost = cost;
    best_index = index;
  }
  if (best_index == count) return nullptr;
  std::unique_ptr<Candidate> found = Extract(list, best_index);
  if (planner_.IsCurrent(*found)) return found;
  context_.queue->Requeue(found->stripe);
  return nullptr;
}

void CandidatePool::DropStripe(StripeIndex stripe) {
  const auto entry = dominant_links_.find(stripe);
  if (entry == dominant_links_.end()) return;
  WaitList& list = *wait_lists_.at(entry->second);
  const auto position = std::ranges::find(list.candidates, stripe, &Candidate::stripe);
  Extract(list, static_cast<size_t>(position - list.candidates.begin()));
  context_.queue->Requeue(stripe);
}

void CandidatePool::RefreshTargetSpeeds() {
  planner_.RefreshDisks();
  for (const auto& [link, list] : list_order_) {
    list->min_rate =
        std::min(list->min_rate, kMinAdmissionSpeedFraction * context_.ledger->GetBudget(link) /
                                     GetTargetConcurrency(context_.ledger->GetBudget(link)));
    for (const auto& candidate : list->candidates) {
      candidate->target_speed = planner_.ComputeTargetSpeed(candidate->demand);
    }
  }
}

std::string CandidatePool::DescribeInsufficientBudget() const {
  for (const auto& [link, list] : list_order_) {
    if (list->candidates.empty()) continue;
    for (const LinkDemand& entry : list->candidates.front()->demand) {
      const double budget = context_.ledger->GetBudget(entry.link);
      if (budget > entry.allowance_bytes) continue;
      return absl::StrCat("the budget of ", context_.topology->GetLinkName(entry.link), " is ",
                          FormatRate(budget), ", but the flows of one stripe need more than ",
                          FormatRate(entry.allowance_bytes), "; raise its share");
    }
  }
  return "";
}

double CandidatePool::GetAdmissionSpeed(const Candidate& candidate) const {
  const double speed = context_.ledger->GetAvailableSpeed(
      candidate.demand, kMinAdmissionSpeedFraction * candidate.target_speed);
  // Takes a remainder that would be too small for another plan.
  return speed < kMaxAdmissionSpeedFraction * candidate.target_speed ? speed
                                                                     : candidate.target_speed;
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
  std::unique_ptr<WaitList>& list = wait_lists_[dominant.link];
  if (list == nullptr) {
    list = std::make_unique<WaitList>();
    list_order_.emplace_back(dominant.link, list.get());
  }
  list->min_rate = kMinAdmissionSpeedFraction * candidate->target_speed * dominant.paced_bytes;
  dominant_links_[candidate->stripe] = dominant.link;
  ++rack_candidate_counts_[context_.queue->group(candidate->stripe).source_rack];
  list->candidates.push_back(std::move(candidate));
}

std::unique_ptr<Candidate> CandidatePool::Extract(WaitList& list, size_t index) {
  std::unique_ptr<Candidate> candidate = std::move(list.candidates[index]);
  list.candidates.erase(list.candidates.begin() + static_cast<ptrdiff_t>(index));
  context_.pricer->AddBacklog(candidate->demand, -1);
  dominant_links_.erase(candidate->stripe);
  --rack_candidate_counts_[context_.queue->group(candidate->stripe).source_rack];
  return candidate;
}

std::vector<LinkId> CandidatePool::ListLinksToServe() {
  std::vector<std::pair<double, LinkId>> backlogs;
  std::erase_if(list_order_, [&](const auto& entry) {
    const auto& [link, list] = entry;
    if (list->candidates.empty()) {
      wait_lists_.erase(link);
      return true;
    }
    const double free_rate = context_.ledger->GetFreeRate(link);
    if (free_rate >= list->min_rate &&
        (free_rate > list->free_rate_at_failure || poll_count_ >= list->resume_poll)) {
      backlogs.emplace_back(context_.pricer->GetBacklogSeconds(link), link);
    }
    return false;
  });
  std::ranges::sort(backlogs, std::greater());
  std::vector<LinkId> links;
  links.reserve(backlogs.size());
  for (const auto& [backlog_s, link] : backlogs) links.push_back(link);
  return links;
}

std::unique_ptr<Candidate> CandidatePool::FindFittingCandidate(LinkId link) {
  WaitList& list = *wait_lists_.at(link);
  const double free_rate = context_.ledger->GetFreeRate(link);
  if (free_rate < list.min_rate) return nullptr;
  std::unique_ptr<Candidate> found;
  for (size_t count = std::min(list.candidates.size(), kMaxScanCount); count > 0 && !found;
       --count) {
    if (GetAdmissionSpeed(*list.candidates.front()) <= 0) {
      list.candidates.push_back(std::move(list.candidates.front()));
      list.candidates.pop_front();
      continue;
    }
    found = Extract(list, 0);
    if (!planner_.IsCurrent(*found)) {
      context_.queue->Requeue(std::exchange(found, nullptr)->stripe);
    }
  }
  if (found == nullptr) found = ReplanToFit(list);
  list.backoff_polls = found ? 0 : std::min((2 * list.backoff_polls) + 1, kMaxBackoffPolls);
  list.resume_poll = poll_count_ + list.backoff_polls;
  list.free_rate_at_failure = free_rate;
  return found;
}

std::unique_ptr<Candidate> CandidatePool::ReplanToFit(WaitList& list) {
  // One list may use a part of the balance, so that the others get their turn.
  const size_t max_count =
      admission_calls_ < 1
          ? 0
          : std::min(kMaxReplanCount,
                     1 + static_cast<size_t>(admission_calls_ / kReplanBalanceDivisor));
  for (size_t count = std::min(list.candidates.size(), max_count); count > 0; --count) {
    admission_calls_ = std::max(0.0, admission_calls_ - 1);
    const Candidate& waiting = *list.candidates.front();
    auto candidate = planner_.PlanCandidate(waiting.stripe, context_.pricer->GetCongestedPrices());
    if (candidate.ok() && GetAdmissionSpeed(**candidate) > 0 &&
        IsAffordable(**candidate, waiting)) {
      Extract(list, 0);
      return *std::move(candidate);
    }
    list.candidates.push_back(std::move(list.candidates.front()));
    list.candidates.pop_front();
  }
  return nullptr;
}

bool CandidatePool::IsAffordable(const Candidate& replacement, const Candidate& waiting) const {
  LinkPricer& pricer = *context_.pricer;
  pricer.AddBacklog(waiting.demand, -1);
  const bool is_affordable =
      planner_.ComputeCost(replacement) <= kMaxReplanCostFactor * planner_.ComputeCost(waiting);
  pricer.AddBacklog(waiting.demand, 1);
  return is_affordable;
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
  admission_calls_ = std::min(limit, admission_calls_ + ((1 - rebalancing_fraction) * earned));
  rebalancing_calls_ = std::min(limit, rebalancing_calls_ + (rebalancing_fraction * earned));
}

// Takes the list with the longer backlog of two, so that the lists that are behind get most calls.
CandidatePool::WaitList& CandidatePool::DrawListToRebalance() {
  const auto get_priority = [this](size_t index) {
    const auto& [link, list] = list_order_[index];
    return list->candidates.empty() ? -1 : context_.pricer->GetBacklogSeconds(link);
  };
  const size_t first = random_.DrawIndex(list_order_.size());
  const size_t second = random_.DrawIndex(list_order_.size());
  return *list_order_[get_priority(first) > get_priority(second) ? first : second].second;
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
