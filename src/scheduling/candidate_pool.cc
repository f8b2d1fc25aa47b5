#include "scheduling/candidate_pool.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/units.h"
#include "placement/random.h"
#include "planning/planner.h"
#include "scheduling/tuning.h"

namespace stripeline {
namespace {

constexpr size_t kPoolSize = 6144;
constexpr size_t kMinRackPoolSize = 24;
constexpr size_t kMaxPlansPerRefill = 512;

constexpr Duration kHolderWaitTime = 1s;

constexpr uint64_t kMaxBackoffPolls = 16;

// Planner calls beyond each stripe's first are limited per stripe, per batch and per second.
constexpr double kMaxPlannerCallsPerBatch = 2.5e6;
constexpr double kMaxPlannerCallsPerSecond = 4000;
constexpr double kMinPlannerCallBurst = 32;
constexpr Duration kPlannerCallBurstTime = 50ms;

}  // namespace

#define kMinSpeedFraction TUNE("MINF", 0.5)

CandidatePool::CandidatePool(const BatchContext& context) : context_(context) {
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
    if (ShouldWaitForHolder(stripe)) {
      queue.Postpone(stripe, now + kHolderWaitTime);
      continue;
    }
    auto candidate = PlanCandidate(stripe, context_.pricer->GetBalancedPrices());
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
      context_.solver->AddQuotedAttempt(candidate->demand, candidate->cost,
                                        TUNE("THETA", 0.9) * candidate->target_speed);
      context_.pricer->AddBacklog(candidate->demand, 1);
      is_open = admit(std::move(candidate), 0);
      return false;
    });
  }
}

std::unique_ptr<Candidate> CandidatePool::FindByQuote(WaitList& list) {
  const size_t count = std::min<size_t>(list.candidates.size(), TUNE("QSCAN", 16));
  size_t best_index = count;
  double best_cost = 1;
  for (size_t index = 0; index < count; ++index) {
    const Candidate& candidate = *list.candidates[index];
    if (candidate.target_speed <= 0) continue;
    const double cost = context_.solver->QuoteCost(candidate.demand, candidate.cost,
                                                   TUNE("THETA", 0.9) * candidate.target_speed);
    if (cost >= best_cost) continue;
    best_cost = cost;
    best_index = index;
  }
  if (best_index == count) return nullptr;
  std::unique_ptr<Candidate> found = Extract(list, best_index);
  if (context_.nodes->CanRunPlan(found->plan)) return found;
  context_.queue->Requeue(found->stripe);
  return nullptr;
}

double CandidatePool::ComputeCost(const Candidate& candidate) const {
  double duration_s = 0;
  for (const LinkDemand& entry : candidate.demand) {
    duration_s = std::max(duration_s, entry.wire_bytes / context_.ledger->GetBudget(entry.link));
  }
  return context_.pricer->GetCost(candidate.demand) +
         (context_.pricer->peak_weight() * duration_s) + 1e-12;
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
  has_limited_disks_ = std::ranges::any_of(context_.topology->links(), [this](LinkId link) {
    return GetLinkKind(link) == LinkKind::kDisk && !std::isinf(context_.ledger->GetBudget(link));
  });
  for (const auto& [link, list] : list_order_) {
    list->min_rate =
        std::min(list->min_rate, kMinSpeedFraction * context_.ledger->GetBudget(link) /
                                     GetTargetConcurrency(context_.ledger->GetBudget(link)));
    for (const auto& candidate : list->candidates) {
      candidate->target_speed = ComputeTargetSpeed(candidate->demand);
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

absl::StatusOr<std::unique_ptr<Candidate>> CandidatePool::PlanCandidate(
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
                                    .max_pieces_per_rack = options.striping.max_pieces_per_rack};
  auto candidate = std::make_unique<Candidate>();
  candidate->stripe = stripe;
  ASSIGN_OR_RETURN(candidate->plan,
                   PlanStripe(options.strategy, GatherBlocks(queue.group(stripe), queue.blocks()),
                              planning, seed));
  candidate->flows = ListFlows(candidate->plan);
  std::vector<LinkBytes> disks;
  if (has_limited_disks_) {
    disks = ComputeLinkBytes(candidate->plan, *context_.topology);
    std::erase_if(disks, [this](const LinkBytes& entry) {
      return GetLinkKind(entry.link) != LinkKind::kDisk ||
             std::isinf(context_.ledger->GetBudget(entry.link));
    });
  }
  candidate->grant = context_.ledger->CreateGrant(candidate->flows, disks);
  candidate->demand = context_.ledger->ComputeDemand(candidate->grant);
  candidate->target_speed = ComputeTargetSpeed(candidate->demand);
  candidate->cost = ComputeCost(*candidate);
  return candidate;
}

// A plan without one of the holders can cost several times as much, often on a slow uplink. So a
// stripe waits out a short outage as long as other stripes keep the links busy.
bool CandidatePool::ShouldWaitForHolder(StripeIndex stripe) const {
  const StripeQueue& queue = *context_.queue;
  if (!context_.nodes->has_recent_outage() || size() < queue.queue_count()) return false;
  return std::ranges::any_of(queue.group(stripe).blocks, [&](BlockIndex index) {
    return std::ranges::any_of(queue.blocks()[index].holders, [&](NodeId node) {
      return node != kNoNode && context_.nodes->IsRecentlyDown(node);
    });
  });
}

double CandidatePool::ComputeTargetSpeed(std::span<const LinkDemand> demand) const {
  double speed = 1 / TUNE("DMIN", 2.0);
  for (const LinkDemand& entry : demand) {
    const double budget = context_.ledger->GetBudget(entry.link);
    const double rate =
        std::min(budget / GetTargetConcurrency(budget), budget - entry.allowance_bytes);
    speed = std::min(speed, rate / entry.wire_bytes);
  }
  return std::max(speed, 0.0);
}

double CandidatePool::GetAdmissionSpeed(const Candidate& candidate) const {
  const double speed = context_.ledger->GetAvailableSpeed(
      candidate.demand, kMinSpeedFraction * candidate.target_speed);
  return std::min(speed,
                  candidate.target_speed *
                      (speed < TUNE("MAXF", 1.5) * candidate.target_speed ? TUNE("MAXF", 1.5) : 1));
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
  list->min_rate = kMinSpeedFraction * candidate->target_speed * dominant.wire_bytes;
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
  for (size_t count = std::min<size_t>(list.candidates.size(), TUNE("SCAN", 16));
       count > 0 && !found; --count) {
    if (GetAdmissionSpeed(*list.candidates.front()) <= 0) {
      list.candidates.push_back(std::move(list.candidates.front()));
      list.candidates.pop_front();
      continue;
    }
    found = Extract(list, 0);
    if (!context_.nodes->CanRunPlan(found->plan)) {
      context_.queue->Requeue(std::exchange(found, nullptr)->stripe);
    }
  }
  if (found == nullptr) found = ReplanToFit(list);
  list.backoff_polls =
      found ? 0
            : std::min((2 * list.backoff_polls) + 1, (uint64_t)TUNE("BACKOFF", kMaxBackoffPolls));
  list.resume_poll = poll_count_ + list.backoff_polls;
  list.free_rate_at_failure = free_rate;
  return found;
}

std::unique_ptr<Candidate> CandidatePool::ReplanToFit(WaitList& list) {
  // One list may use a part of the balance, so that the others get their turn.
  const auto max_count =
      static_cast<size_t>(std::min(TUNE("TRIES", 4), std::floor((admission_calls_ + 7) / 8)));
  for (size_t count = std::min(list.candidates.size(), max_count); count > 0; --count) {
    admission_calls_ = std::max(0.0, admission_calls_ - 1);
    const Candidate& waiting = *list.candidates.front();
    auto candidate = PlanCandidate(waiting.stripe, context_.pricer->GetCongestedPrices());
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
  const bool is_affordable = ComputeCost(replacement) <= TUNE("TOL", 1.2) * ComputeCost(waiting);
  pricer.AddBacklog(waiting.demand, 1);
  return is_affordable;
}

void CandidatePool::EarnPlannerCalls(TimePoint now) {
  if (!UsesPrices(context_.options->strategy)) return;
  const StripeQueue& queue = *context_.queue;
  const double calls_per_stripe =
      std::min(TUNE("CALLS", 32), kMaxPlannerCallsPerBatch * kStripeBlockCount /
                                      static_cast<double>(queue.blocks().size() + 1));
  const double stripes_per_second = static_cast<double>(queue.open_count()) /
                                    std::max(context_.pricer->reference_backlog_s(), 1e-3);
  const double rate = std::min(kMaxPlannerCallsPerSecond, calls_per_stripe * stripes_per_second);
  const double limit = std::max(kMinPlannerCallBurst, rate * ToSeconds(kPlannerCallBurstTime));
  const double earned = rate * ToSeconds(now - std::exchange(last_poll_time_, now));
  const double rebalancing_fraction = queue.queued_count() > size() ? 0.05 : TUNE("REB", 0.4);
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
    auto candidate = PlanCandidate(waiting->stripe, context_.pricer->GetBalancedPrices());
    waiting->cost = ComputeCost(*waiting);
    const bool is_better = candidate.ok() && (*candidate)->cost < waiting->cost;
    Insert(is_better ? *std::move(candidate) : std::move(waiting));
  }
}

}  // namespace stripeline
