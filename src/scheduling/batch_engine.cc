#include "scheduling/batch_engine.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "planning/plan_validator.h"

namespace stripeline {
namespace {

// journal/scheduling.md has the measurements behind these constants.
constexpr Duration kMaxPollInterval = 250ms;

constexpr double kRefreshesPerBacklog = 300;
constexpr Duration kMinRefreshInterval = 50ms;
constexpr Duration kMaxRefreshInterval = 10s;

constexpr Duration kRampTime = 2s;
constexpr Duration kRampLead = 200ms;
constexpr double kRampRateFactor = 1.5;
constexpr double kMinRampAttemptCount = 8;

// The batch is solved again when an uplink's budget has differed by this factor for this long.
constexpr double kSolveRateFactor = 1.5;
constexpr Duration kMinDriftTime = 15s;
constexpr size_t kSolveSampleSize = 20'000;

// Stripes that only one slow uplink can send are long and cannot be moved later. So grouping sees
// each slow outgoing uplink less a few blocks per batch; stripes that have a choice fill the rest.
std::vector<double> GetGroupingRates(const Topology& topology, std::span<const Block> blocks,
                                     const LedgerOptions& options) {
  constexpr double kUplinkBlocksPerBlock = 0.2;
  constexpr double kMarginBlockCount = 6;
  constexpr double kSlowUplinkFactor = 2;  // Below the mean rate.
  constexpr double kMinRateFraction = 0.6;
  std::vector<double> rates = GetPayloadRates(topology, LinkLedger(topology, options));
  double total_rate = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack)
    total_rate += rates[GetUplinkOut(rack)];
  const double margin = total_rate * kMarginBlockCount /
                        (kUplinkBlocksPerBlock * static_cast<double>(blocks.size() + 1));
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    double& rate = rates[GetUplinkOut(rack)];
    if (rate * kSlowUplinkFactor * static_cast<double>(topology.rack_count()) < total_rate)
      rate = std::max(rate - margin, kMinRateFraction * rate);
  }
  return rates;
}

double GetMeanLength(std::span<const Block> blocks) {
  double total_bytes = 0;
  for (const Block& block : blocks) total_bytes += block.length;
  return total_bytes / static_cast<double>(blocks.size());
}

}  // namespace

absl::StatusOr<std::unique_ptr<BatchEngine>> BatchEngine::Create(Topology topology,
                                                                 std::vector<Block> blocks,
                                                                 EngineOptions options) {
  if (!blocks.empty()) options.ledger.mean_block_bytes = GetMeanLength(blocks);
  const std::vector<double> rates = GetGroupingRates(topology, blocks, options.ledger);
  ASSIGN_OR_RETURN(Batch batch, PrepareBatch(topology, rates, blocks, options.batch));
  return std::unique_ptr<BatchEngine>(
      new BatchEngine(std::move(topology), std::move(blocks), std::move(batch), options));
}

BatchEngine::BatchEngine(Topology topology, std::vector<Block> blocks, Batch batch,
                         const EngineOptions& options)
    : options_(options),
      topology_(std::move(topology)),
      nodes_(topology_),
      ledger_(topology_, options.ledger),
      reservations_(ledger_),
      queue_(topology_, std::move(blocks), batch, options.batch),
      pricer_(topology_, ledger_, queue_, options.window),
      pool_(GetContext()),
      attempts_(GetContext()),
      rates_(GetContext(), attempts_),
      completed_bytes_(topology_.link_id_limit()),
      priced_rates_(GetPayloadRates(topology_, ledger_)) {
  options_.batch.striping.listed_stripes = {};
  pricer_.SetSolution(std::move(batch.solution), batch.stripes.size());
  queue_.SkipRemainder();
}

Decisions BatchEngine::Poll(TimePoint now) {
  ledger_.AdvanceTime(now);
  nodes_.AdvanceTime(now);
  queue_.RequeueDueRetries(now);
  if (ledger_.SetThrottle(overload_guard_.UpdateThrottle(now))) {
    have_budgets_changed_ = true;
    may_be_overloaded_ = true;
  }
  attempts_.AdvancePhases(now);
  RefreshPrices(now);
  DecreaseRatesIfOverloaded(now);

  next_poll_time_ = now + kMaxPollInterval;
  if (attempts_.transferring_count() == 0) last_idle_time_ = now;
  rates_.IncreaseSpeeds(now);
  if (!is_paused_) AdmitStripes(now);
  if (attempts_.transferring_count() > 0) {
    if (now >= rates_.GetNextRedistributionTime()) rates_.Redistribute(now);
    next_poll_time_ = std::min(next_poll_time_, rates_.GetNextRedistributionTime());
  }
  queue_.SkipRemainder();
  progress_.max_stripes_in_flight =
      std::max<uint64_t>(progress_.max_stripes_in_flight, attempts_.size());
  Decisions decisions = attempts_.TakeDecisions();
  next_poll_time_ = std::min(next_poll_time_, attempts_.GetNextPhaseEnd());
  return decisions;
}

void BatchEngine::ReleaseFlow(AttemptId attempt, size_t flow_index) {
  attempts_.ReleaseFlow(attempt, flow_index);
}

void BatchEngine::ReleaseFlows(AttemptId attempt) { attempts_.ReleaseFlows(attempt); }

void BatchEngine::ConfirmRateDecrease(AttemptId attempt) { attempts_.ConfirmDecrease(attempt); }

void BatchEngine::CommitAttempt(AttemptId attempt) {
  const std::unique_ptr<Candidate> candidate = attempts_.Finish(attempt);
  if (candidate == nullptr) return;
  queue_.Commit(candidate->stripe);
  queue_.SkipRemainder();
  ++progress_.committed_stripes;
  ++progress_.plan_shapes[GetPlanShape(candidate->plan)];
  for (const LinkDemand& entry : candidate->demand)
    completed_bytes_[entry.link] += entry.wire_bytes;
}

void BatchEngine::FailAttempt(AttemptId attempt, const AttemptFailure& failure, TimePoint now) {
  const std::unique_ptr<Candidate> candidate = attempts_.Finish(attempt);
  if (candidate == nullptr) return;
  ++progress_.failed_attempts;
  if (failure.failed_node != kNoNode) {
    nodes_.ExcludeNode(failure.failed_node, now);
    if (failure.suspends_writes) nodes_.SuspendWrites(failure.failed_node, now);
    if (!failure.counts_toward_limit)
      overload_guard_.RecordLostNode(topology_.rack_of(failure.failed_node), now);
  }
  queue_.RetryLater(candidate->stripe, failure.cause, failure.counts_toward_limit, now);
}

void BatchEngine::UpdateBlock(BlockIndex index, const Block& block) {
  queue_.UpdateBlock(index, block);
  pool_.DropStripe(queue_.stripe_of(index));
}

void BatchEngine::RemoveBlock(BlockIndex index) {
  pool_.DropStripe(queue_.stripe_of(index));
  queue_.RemoveBlock(index);
}

void BatchEngine::UpdateTopology(const Topology& topology) {
  STRIPELINE_CHECK(topology.node_count() >= topology_.node_count() &&
                   topology.rack_count() >= topology_.rack_count());
  const bool has_new_links = topology.links().size() > topology_.links().size();
  topology_ = topology;
  nodes_.ReadReportedStates();
  ledger_.RefreshBudgets();
  reservations_.ResizeLinks();
  completed_bytes_.resize(topology_.link_id_limit());
  if (has_new_links) SolveRemainingBatch();
  have_budgets_changed_ = true;
  may_be_overloaded_ = true;
}

void BatchEngine::SetNodeState(NodeId node, const NodeState& state) {
  nodes_.SetReportedState(node, state);
}

void BatchEngine::SetCustomerLoad(LinkId link, double rate) {
  const double old_budget = ledger_.GetBudget(link);
  ledger_.SetCustomerLoad(link, rate);
  have_budgets_changed_ |= ledger_.GetBudget(link) != old_budget;
  may_be_overloaded_ |= ledger_.IsOverloaded(link);
}

BatchProgress BatchEngine::GetProgress() const {
  BatchProgress progress = progress_;
  queue_.FillProgress(progress);
  progress.stripes_in_flight = attempts_.size();
  progress.remaining_time = FromSeconds(is_finished() ? 0 : pricer_.longest_backlog_s());
  if (attempts_.size() == 0 && !is_finished() && !is_paused_) {
    progress.stall_cause =
        pool_.size() > 0 ? pool_.DescribeInsufficientBudget() : queue_.last_failure_cause();
  }
  return progress;
}

LinkUsage BatchEngine::GetLinkUsage(LinkId link) const {
  return {.link = link,
          .cap = ledger_.GetCap(link),
          .budget = ledger_.GetBudget(link),
          .granted_rate = ledger_.GetCharge(link),
          .customer_rate = ledger_.GetCustomerLoad(link),
          .completed_bytes = completed_bytes_[link],
          .remaining_bytes = pricer_.GetBacklogBytes(link)};
}

std::vector<LinkId> BatchEngine::GetBottleneckLinks(size_t count) const {
  const auto get_seconds = [this](LinkId link) {
    return (completed_bytes_[link] + pricer_.GetBacklogBytes(link)) / ledger_.GetBudget(link);
  };
  std::vector<LinkId> links = topology_.links();
  std::erase_if(links, [&](LinkId link) { return get_seconds(link) <= 0; });
  count = std::min(count, links.size());
  std::ranges::partial_sort(links, links.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                            get_seconds);
  links.resize(count);
  return links;
}

std::optional<std::string> BatchEngine::GetSkipReason(BlockIndex index) const {
  return queue_.GetSkipReason(index);
}

BatchContext BatchEngine::GetContext() {
  return {.topology = &topology_,
          .options = &options_.batch,
          .ledger = &ledger_,
          .reservations = &reservations_,
          .queue = &queue_,
          .pricer = &pricer_,
          .nodes = &nodes_,
          .concurrency_factor = options_.concurrency_factor};
}

void BatchEngine::RefreshPrices(TimePoint now) {
  if (std::exchange(have_budgets_changed_, false)) {
    reservations_.RefreshBudgets();
    pool_.RefreshTargetSpeeds();
    SolveIfBudgetsDrifted(now);
    next_refresh_time_ = now;
  } else if (drift_start_ && now >= *drift_start_ + kMinDriftTime) {
    SolveIfBudgetsDrifted(now);
  }
  if (now < next_refresh_time_) return;
  attempts_.UpdateBacklog(now);
  pricer_.Refresh();
  next_refresh_time_ =
      now + std::clamp(FromSeconds(pricer_.longest_backlog_s() / kRefreshesPerBacklog),
                       kMinRefreshInterval, kMaxRefreshInterval);
}

void BatchEngine::SolveIfBudgetsDrifted(TimePoint now) {
  const std::vector<double> rates = GetPayloadRates(topology_, ledger_);
  const bool has_drifted = std::ranges::any_of(topology_.links(), [&](LinkId link) {
    return IsUplink(link) && (rates[link] > kSolveRateFactor * priced_rates_[link] ||
                              priced_rates_[link] > kSolveRateFactor * rates[link]);
  });
  if (!has_drifted) {
    drift_start_.reset();
  } else if (!drift_start_ || nodes_.has_recent_outage()) {
    drift_start_ = now;
  } else if (now >= *drift_start_ + kMinDriftTime) {
    SolveRemainingBatch();
  }
}

void BatchEngine::SolveRemainingBatch() {
  drift_start_.reset();
  priced_rates_ = GetPayloadRates(topology_, ledger_);
  const std::vector<StripeGroup> sample = queue_.SampleOpenStripes(kSolveSampleSize);
  pricer_.SetSolution(SolveBatch(topology_, priced_rates_, queue_.blocks(), sample, options_.batch),
                      sample.size());
}

void BatchEngine::DecreaseRatesIfOverloaded(TimePoint now) {
  if (!may_be_overloaded_) return;
  may_be_overloaded_ = std::ranges::any_of(
      topology_.links(), [this](LinkId link) { return ledger_.IsOverloaded(link); });
  if (may_be_overloaded_) rates_.RelieveOverloadedLinks(now);
}

void BatchEngine::AdmitStripes(TimePoint now) {
  queue_.RegroupBlocks(priced_rates_, queue_.queued_count() + pool_.size());
  if (pool_.Refill(now, attempts_.size() > 0)) next_poll_time_ = now;
  if (!CanStartAttempt(now)) return;
  pool_.AdmitCandidates(now, [&](std::unique_ptr<Candidate> candidate) {
    return StartAttempt(std::move(candidate), now);
  });
}

// After an idle time, attempts start at a multiple of the batch's mean rate and not all at once,
// since their TLS handshakes would delay reads. The first ones get the links' whole capacity.
bool BatchEngine::CanStartAttempt(TimePoint now) const {
  if (attempts_.size() >= options_.max_attempts_in_flight) return false;
  const Duration busy_time = now - last_idle_time_;
  if (busy_time >= kRampTime) return true;
  const double stripes_per_second =
      static_cast<double>(queue_.open_count()) / std::max(pricer_.reference_backlog_s(), 1.0);
  return static_cast<double>(attempts_.transferring_count()) <
         kMinRampAttemptCount +
             (kRampRateFactor * stripes_per_second * ToSeconds(busy_time + kRampLead));
}

bool BatchEngine::StartAttempt(std::unique_ptr<Candidate> candidate, TimePoint now) {
  const absl::Status validity =
      ValidatePlan(candidate->plan, topology_, options_.batch.striping.max_pieces_per_rack);
  if (validity.ok()) {
    rates_.StartAttempt(attempts_.Add(std::move(candidate), now), now);
  } else {
    pricer_.AddBacklog(candidate->demand, -1);
    queue_.RetryLater(candidate->stripe, validity.ToString(), true, now);
  }
  return CanStartAttempt(now);
}

}  // namespace stripeline
