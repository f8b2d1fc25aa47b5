#include "scheduling/batch_engine.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "planning/plan_validator.h"
#include "planning/planner.h"

namespace stripeline {
namespace {

// Regrouping blocks the caller for up to a second, and prices make up for a small lag. So a link
// must lag behind the others by both.
constexpr double kMinRegroupingLagSeconds = 2;
constexpr double kMinRegroupingLagFraction = 0.3;
// A regrouping of this many blocks takes about 20 ms.
constexpr size_t kMaxUndeferredBlockCount = 500;
// The part of a link that grouping may use even if the attempts in flight need all of its time.
constexpr double kMinGroupingRateFraction = 0.1;
// An attempt without a useful hedge is examined again after this long.
constexpr Duration kHedgeRetryInterval = 500ms;
// A busy cluster has idle machines once its attempts have fallen to this part, plus this many.
constexpr double kIdleAttemptFraction = 0.25;
constexpr double kIdleAttemptCount = 4;

template <typename Ledger>
Ledger& SetCustomerLoads(std::span<const double> rates, const Topology& topology, Ledger& ledger) {
  for (const LinkId link : topology.links()) {
    if (link < rates.size()) ledger.SetCustomerLoad(link, rates[link]);
  }
  return ledger;
}

double GetMeanParityLength(std::span<const Block> blocks, std::span<const StripeGroup> stripes) {
  double total_bytes = 0;
  for (const StripeGroup& stripe : stripes) {
    total_bytes += std::ranges::max(GatherBlocks(stripe, blocks), {}, &Block::length).length;
  }
  return total_bytes / static_cast<double>(std::max<size_t>(stripes.size(), 1));
}

// Rounds to a quarter of an octave. Similar batches then have equal control reserves, and one need
// not wait for the larger reserve of its predecessor to expire.
double GetRoundedMeanLength(std::span<const Block> blocks) {
  double total_bytes = 0;
  for (const Block& block : blocks) total_bytes += block.length;
  return std::exp2(std::round(4 * std::log2(total_bytes / static_cast<double>(blocks.size()))) / 4);
}

}  // namespace

absl::StatusOr<std::unique_ptr<BatchEngine>> BatchEngine::Create(Topology topology,
                                                                 std::vector<Block> blocks,
                                                                 EngineOptions options) {
  if (!blocks.empty()) options.ledger.mean_block_bytes = GetRoundedMeanLength(blocks);
  LinkLedger ledger(topology, options.ledger);
  SetCustomerLoads(options.customer_rates, topology, ledger);
  const std::vector<double> rates = GetPayloadRates(topology, ledger);
  // Stripes that were grouped around a short outage would stay expensive after it.
  NodeTracker nodes(topology);
  for (const NodeId node : options.returning_nodes) nodes.ExpectReturn(node);
  ASSIGN_OR_RETURN(Batch batch,
                   PrepareBatch(nodes.GetExpectedTopology(), rates, blocks, options.batch));
  options.batch.keeps_rack_margin = batch.keeps_rack_margin;
  return std::unique_ptr<BatchEngine>(
      new BatchEngine(std::move(topology), std::move(blocks), std::move(batch), options));
}

BatchEngine::BatchEngine(Topology topology, std::vector<Block> blocks, Batch batch,
                         const EngineOptions& options)
    : options_(options),
      topology_(std::move(topology)),
      nodes_(topology_),
      slowdowns_(topology_),
      transfers_(topology_, options.ledger, options.concurrency_factor),
      queue_(topology_, std::move(blocks), batch, options.batch),
      pricer_(topology_, SetCustomerLoads(options.customer_rates, topology_, transfers_).ledger(),
              std::move(batch.solution), GetMeanParityLength(queue_.blocks(), batch.stripes),
              options.window),
      pool_(GetContext()),
      completed_bytes_(topology_.link_id_limit()) {
  options_.batch.striping.listed_stripes = {};
  for (const NodeId node : options.returning_nodes) nodes_.ExpectReturn(node);
  pricer_.Refresh(transfers_.remaining_bytes(), queue_.open_count());
  queue_.SkipRemainder();
  if (options_.batch.striping.policy == StripePolicy::kLocality &&
      UsesPrices(options_.batch.strategy)) {
    regrouping_stripe_count_ =
        std::min(kRegroupBlockCount / kStripeBlockCount, queue_.open_count() / 2);
  }
}

Decisions BatchEngine::Poll(TimePoint now) {
  std::vector<AttemptId> admitted_ids;
  Decisions decisions;
  if (slowdowns_.Update(now)) ApplySlowdowns();
  if (now >= transfers_.next_round_time()) {
    RunRound(now, admitted_ids);
    decisions.starved_attempts = FindStarvedAttempts();
  } else if (is_pool_filling_ && !is_paused_) {
    is_pool_filling_ = pool_.Refill(now, !attempts_.empty());
    pricer_.Refresh(transfers_.remaining_bytes(), queue_.open_count());
  }
  next_poll_time_ = is_pool_filling_ && !is_paused_ ? now : transfers_.next_round_time();
  queue_.SkipRemainder();
  decisions.regroupings = std::exchange(deferred_regroupings_, {});
  decisions.superseded_attempts = std::exchange(superseded_ids_, {});
  std::erase_if(decisions.superseded_attempts,
                [this](AttemptId id) { return !attempts_.contains(id); });
  decisions.rate_changes = transfers_.Poll(now);
  for (const AttemptId id : admitted_ids) decisions.admissions.push_back(MakeAdmission(id));
  return decisions;
}

void BatchEngine::ReleaseFlow(AttemptId attempt, size_t flow_index) {
  const Transfer* transfer = transfers_.Find(attempt);
  if (transfer == nullptr) return;
  slowdowns_.RecordFlowEnd(*transfer, flow_index, transfers_.GetProgress(attempt));
  transfers_.ReleaseFlow(attempt, flow_index);
}

void BatchEngine::ReleaseFlows(AttemptId attempt) {
  const Transfer* transfer = transfers_.Find(attempt);
  if (transfer == nullptr) return;
  for (size_t index = 0; index < transfer->flows.size(); ++index) ReleaseFlow(attempt, index);
  transfers_.Remove(attempt);
}

void BatchEngine::ConfirmRateDecrease(AttemptId attempt, size_t flow_index) {
  transfers_.ConfirmDecrease(attempt, flow_index);
}

bool BatchEngine::ClaimCommit(AttemptId id) {
  const auto attempt = attempts_.find(id);
  if (attempt == attempts_.end() || attempt->second.stripe == kNoStripe) return false;
  if (const auto rival_id = std::exchange(attempt->second.rival, std::nullopt)) {
    Attempt& rival = attempts_.at(*rival_id);
    hedge_throttle_.RecordOutcome(/*has_hedge_won=*/id > *rival_id);
    rival.stripe = kNoStripe;
    rival.rival.reset();
    superseded_ids_.push_back(*rival_id);
  }
  return true;
}

bool BatchEngine::IsSuperseded(AttemptId id) const {
  const auto attempt = attempts_.find(id);
  return attempt != attempts_.end() && attempt->second.stripe == kNoStripe;
}

void BatchEngine::CommitAttempt(AttemptId id) {
  const bool has_won = ClaimCommit(id);
  const std::optional<Attempt> attempt = FinishAttempt(id);
  if (!attempt || !has_won) return;
  queue_.Commit(attempt->stripe);
  broken_flows_.RemoveStripe(attempt->stripe);
  queue_.SkipRemainder();
  ++progress_.committed_stripes;
  ++progress_.plan_shapes[GetPlanShape(attempt->plan)];
  for (const LinkDemand& entry : attempt->demand) completed_bytes_[entry.link] += entry.wire_bytes;
}

void BatchEngine::FailAttempt(AttemptId id, const AttemptFailure& failure, TimePoint now) {
  const std::optional<Attempt> attempt = FinishAttempt(id);
  if (!attempt || attempt->stripe == kNoStripe) return;
  ++progress_.failed_attempts;
  if (failure.reporting_node != kNoNode) {
    const NodeId suspect =
        broken_flows_.RecordFlow(attempt->stripe, failure.reporting_node, failure.failed_node, now);
    // `suspect` may be healthy, so its exclusion must not leave too few nodes for a plan.
    if (pool_.CanPlanWithoutNode(attempt->stripe, suspect)) nodes_.ExcludeNode(suspect, now);
  } else if (failure.failed_node != kNoNode) {
    nodes_.ExcludeNode(failure.failed_node, now);
    if (failure.suspends_writes) nodes_.SuspendWrites(failure.failed_node, now);
  }
  if (attempt->rival) {
    // The cause, such as a deleted block, would fail a further hedge too.
    attempts_.at(*attempt->rival).next_hedge_time = TimePoint::max();
    return;
  }
  queue_.RetryLater(attempt->stripe, failure.cause, failure.counts_toward_limit, now);
}

void BatchEngine::UpdateBlock(BlockIndex index, const Block& block) {
  queue_.UpdateBlock(index, block);
  pool_.DropStripe(queue_.stripe_of(index));
}

void BatchEngine::RemoveBlock(BlockIndex index) {
  pool_.DropStripe(queue_.stripe_of(index));
  queue_.RemoveBlock(index);
}

void BatchEngine::SkipGroup(uint8_t group) {
  if (queue_.IsGroupSkipped(group)) return;
  queue_.SkipGroup(group);
  for (const StripeIndex stripe : queue_.ListOpenStripes()) {
    if (queue_.IsInSkippedGroup(stripe)) pool_.DropStripe(stripe);
  }
}

void BatchEngine::UpdateTopology(const Topology& topology) {
  STRIPELINE_CHECK(topology.node_count() >= topology_.node_count() &&
                   topology.rack_count() >= topology_.rack_count());
  topology_ = topology;
  nodes_.ReadReportedStates();
  transfers_.RefreshBudgets();
  pool_.DropOversizedCandidates();
  completed_bytes_.resize(topology_.link_id_limit());
}

void BatchEngine::SetNodeState(NodeId node, const NodeState& state) {
  nodes_.SetReportedState(node, state);
}

void BatchEngine::SetCustomerLoad(LinkId link, double rate) {
  transfers_.SetCustomerLoad(link, rate);
}

BatchProgress BatchEngine::GetProgress() const {
  BatchProgress progress = progress_;
  queue_.FillProgress(progress);
  progress.stripes_in_flight = CountRunningStripes();
  progress.remaining_time = FromSeconds(is_finished() ? 0 : pricer_.longest_backlog_s());
  if (attempts_.empty() && !is_finished() && !is_paused_) {
    progress.stall_cause =
        pool_.size() > 0 ? pool_.DescribeInsufficientBudget() : queue_.last_failure_cause();
  }
  return progress;
}

LinkUsage BatchEngine::GetLinkUsage(LinkId link) const {
  return {.link = link,
          .cap = ledger().GetCap(link),
          .budget = ledger().GetBudget(link),
          // The ledger holds no charges for disks, whose queues enforce their caps.
          .granted_rate = GetLinkKind(link) == LinkKind::kDisk ? transfers_.GetPacedRate(link)
                                                               : ledger().GetCharge(link),
          .customer_rate = ledger().GetCustomerLoad(link),
          .completed_bytes = completed_bytes_[link],
          .remaining_bytes = pricer_.GetBacklogBytes(link)};
}

std::vector<LinkId> BatchEngine::GetBottleneckLinks(size_t count) const {
  const auto get_seconds = [this](LinkId link) {
    return (completed_bytes_[link] + pricer_.GetBacklogBytes(link)) / ledger().GetBudget(link);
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
          .transfers = &transfers_,
          .queue = &queue_,
          .pricer = &pricer_,
          .nodes = &nodes_,
          .broken_flows = &broken_flows_,
          .slowdowns = &slowdowns_};
}

void BatchEngine::RunRound(TimePoint now, std::vector<AttemptId>& admitted_ids) {
  nodes_.AdvanceTime(now);
  queue_.RequeueDueRetries(now);
  transfers_.BeginRound(now);
  if (!is_paused_) {
    RegroupIfUnbalanced();
    RegroupUngroupedBlocks();
    is_pool_filling_ = pool_.Refill(now, !attempts_.empty());
  }
  pricer_.Refresh(transfers_.remaining_bytes(), queue_.open_count());
  if (!is_paused_ && attempts_.size() < options_.max_attempts_in_flight) {
    pool_.Rebalance(now);
    pool_.AdmitCandidates([&](std::unique_ptr<Candidate> candidate) {
      if (const auto id = StartAttempt(*candidate, now)) admitted_ids.push_back(*id);
      return attempts_.size() < options_.max_attempts_in_flight;
    });
    StartHedges(now, admitted_ids);
  }
  transfers_.EndRound();
  progress_.max_stripes_in_flight =
      std::max<uint64_t>(progress_.max_stripes_in_flight, CountRunningStripes());
}

std::vector<AttemptId> BatchEngine::FindStarvedAttempts() {
  std::vector<AttemptId> ids;
  const uint64_t revision = transfers_.budget_revision();
  if (std::exchange(checked_budget_revision_, revision) == revision) return ids;
  for (const auto& [id, attempt] : attempts_) {
    const Transfer* transfer = transfers_.Find(id);
    if (transfer != nullptr && transfers_.IsStarved(*transfer)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void BatchEngine::ApplySlowdowns() {
  slowdowns_.ApplyTo(transfers_);
  for (RackId rack = 0; rack < topology_.rack_count(); ++rack) {
    const double slowdown = slowdowns_.GetRackSlowdown(rack);
    pricer_.SetReceiverSlowdown(GetUplinkIn(rack), slowdown);
    // The uplink stands for what the nodes have in common.
    for (const NodeId node : topology_.nodes_in_rack(rack)) {
      pricer_.SetReceiverSlowdown(GetNodeInLink(node),
                                  std::max(1.0, slowdowns_.GetNodeSlowdown(node) / slowdown));
    }
  }
}

bool BatchEngine::AreMachinesBusy(TimePoint now) const {
  if (static_cast<double>(attempts_.size()) <=
      (kIdleAttemptFraction * static_cast<double>(full_attempt_count_)) + kIdleAttemptCount) {
    return false;
  }
  // The estimate exists only once attempts have ended.
  const size_t late_count = std::ranges::count_if(attempts_, [&](const auto& entry) {
    return transfers_.Find(entry.first) != nullptr &&
           transfers_.GetProgress(entry.first).GetRemainingFraction(now) < 0;
  });
  return slowdowns_.GetClusterSlowdown() > 1 || 2 * late_count > attempts_.size();
}

void BatchEngine::StartHedges(TimePoint now, std::vector<AttemptId>& admitted_ids) {
  if (!UsesPrices(options_.batch.strategy) || CountWaitingStripes() >= CountRunningStripes())
    return;
  if (CountWaitingStripes() > 0 || !admitted_ids.empty()) full_attempt_count_ = attempts_.size();
  if (AreMachinesBusy(now)) return;
  std::vector<AttemptId> ids;
  for (const auto& [id, attempt] : attempts_) {
    if (attempt.stripe != kNoStripe && !attempt.rival && now >= attempt.next_hedge_time)
      ids.push_back(id);
  }
  std::erase_if(ids, [&](AttemptId id) { return transfers_.Find(id) == nullptr; });
  // The most overdue first.
  std::ranges::sort(ids, {}, [&](AttemptId id) {
    return std::pair(transfers_.GetProgress(id).GetRemainingFraction(now), id);
  });
  // Superseded attempts do not count: their cancellation waits for the slow node.
  size_t hedge_count =
      std::ranges::count_if(attempts_,
                            [](const auto& entry) { return entry.second.rival.has_value(); }) /
      2;
  for (const AttemptId id : ids) {
    if (hedge_count >= hedge_throttle_.GetLimit(full_attempt_count_)) break;
    Attempt& attempt = attempts_.at(id);
    attempt.next_hedge_time = now + kHedgeRetryInterval;
    if (attempts_.size() >= options_.max_attempts_in_flight ||
        queue_.has_removed_block(attempt.stripe) || queue_.IsInSkippedGroup(attempt.stripe))
      continue;
    const auto hedge = PlanHedge(GetContext(), pool_, attempt.stripe, id, now);
    if (hedge == nullptr) continue;
    const AttemptId hedge_id = AddAttempt(*hedge);
    attempts_.at(id).rival = hedge_id;
    attempts_.at(hedge_id).rival = id;
    ++extra_attempt_count_;
    ++hedge_count;
    admitted_ids.push_back(hedge_id);
  }
}

bool BatchEngine::RunOrDefer(const std::shared_ptr<Regrouping>& regrouping) {
  if (options_.defers_regrouping && regrouping->indexes().size() > kMaxUndeferredBlockCount) {
    deferred_regroupings_.push_back(regrouping);
    return true;
  }
  regrouping->Run();
  return false;
}

void BatchEngine::RegroupUngroupedBlocks() {
  if (queue_.NeedsRegrouping(CountWaitingStripes())) {
    pending_regrouping_ =
        queue_.BeginRegrouping(nodes_.GetExpectedTopology(), GetPayloadRates(topology_, ledger()));
    RunOrDefer(pending_regrouping_);
  }
  if (pending_regrouping_ && pending_regrouping_->is_done()) {
    queue_.EndRegrouping(*std::exchange(pending_regrouping_, nullptr));
  }
}

bool BatchEngine::IsUnbalanced() const {
  const double reference_s = pricer_.reference_backlog_s();
  return futile_regrouping_failure_count_ != progress_.failed_attempts &&
         CountWaitingStripes() <= regrouping_stripe_count_ &&
         pricer_.longest_backlog_s() - reference_s >=
             std::max(kMinRegroupingLagSeconds, kMinRegroupingLagFraction * reference_s);
}

// Prices can move a stripe off its core rack only by further crossings. Grouping its blocks again
// moves them to their other racks for free. Stripes start while a deferred regrouping runs, so that
// is only a trial. Most gain nothing; one that gains is repeated here.
void BatchEngine::RegroupIfUnbalanced() {
  if (pending_trial_ ? !pending_trial_->is_done() : !IsUnbalanced()) return;
  const std::shared_ptr<Regrouping> trial = std::exchange(pending_trial_, nullptr);
  if (trial && !trial->result().ok()) {
    futile_regrouping_failure_count_ = progress_.failed_attempts;
    return;
  }
  const size_t waiting_count = CountWaitingStripes();
  if (waiting_count <= attempts_.size()) return;
  regrouping_stripe_count_ = waiting_count / 2;
  const double reference_s = pricer_.reference_backlog_s();
  std::vector<double> rates = GetPayloadRates(topology_, ledger());
  for (const LinkId link : topology_.links()) {
    const double running_s = transfers_.remaining_bytes()[link] / ledger().GetDeliveredRate(link);
    rates[link] *= std::max(kMinGroupingRateFraction, 1 - (running_s / reference_s));
  }
  absl::flat_hash_set<StripeIndex> running_stripes;
  for (const auto& [id, attempt] : attempts_) running_stripes.insert(attempt.stripe);
  std::vector<StripeIndex> stripes = queue_.ListOpenStripes();
  std::erase_if(stripes, [&](StripeIndex stripe) { return running_stripes.contains(stripe); });
  const auto regrouping =
      queue_.CreateFasterGrouping(stripes, nodes_.GetExpectedTopology(), std::move(rates));
  if (trial) {
    regrouping->Run();
  } else if (RunOrDefer(regrouping)) {
    pending_trial_ = regrouping;
    return;
  }
  const absl::StatusOr<Batch>& batch = regrouping->result();
  if (!batch.ok()) {
    futile_regrouping_failure_count_ = progress_.failed_attempts;
    return;
  }
  for (const StripeIndex stripe : stripes) pool_.DropStripe(stripe);
  queue_.ReplaceStripes(stripes, *batch);
}

std::optional<AttemptId> BatchEngine::StartAttempt(Candidate& candidate, TimePoint now) {
  const absl::Status validity =
      ValidatePlan(candidate.plan, topology_, options_.batch.striping.max_pieces_per_rack);
  if (!validity.ok()) {
    queue_.RetryLater(candidate.stripe, validity.ToString(), true, now);
    return std::nullopt;
  }
  return AddAttempt(candidate);
}

AttemptId BatchEngine::AddAttempt(Candidate& candidate) {
  nodes_.ReserveSpace(candidate.plan);
  Attempt attempt{.stripe = candidate.stripe,
                  .plan = std::move(candidate.plan),
                  .demand = candidate.transfer.demand};
  const AttemptId id = transfers_.Add(std::move(candidate.transfer));
  attempts_.emplace(id, std::move(attempt));
  return id;
}

Admission BatchEngine::MakeAdmission(AttemptId id) const {
  const Attempt& attempt = attempts_.at(id);
  return {.attempt = id,
          .stripe = queue_.group(attempt.stripe),
          .plan = attempt.plan,
          .flows = transfers_.Find(id)->ListGrantedFlows()};
}

std::optional<BatchEngine::Attempt> BatchEngine::FinishAttempt(AttemptId id) {
  transfers_.Remove(id);
  auto entry = attempts_.extract(id);
  if (entry.empty()) return std::nullopt;
  Attempt& attempt = entry.mapped();
  nodes_.ReleaseSpace(attempt.plan);
  if (attempt.rival) attempts_.at(*attempt.rival).rival.reset();
  if (attempt.rival || attempt.stripe == kNoStripe) --extra_attempt_count_;
  return std::move(attempt);
}

}  // namespace stripeline
