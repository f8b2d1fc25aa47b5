#include "scheduling/batch_engine.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "planning/plan_validator.h"
#include "planning/planner.h"
#include "base/knob.h"

namespace stripeline {
namespace {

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
  LinkLedger ledger(topology, options.ledger);
  SetCustomerLoads(options.customer_rates, topology, ledger);
  std::vector<double> rates = GetPayloadRates(topology, ledger);
  if (KNOB("MARGIN",0)) {
  double total_rate = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) total_rate += rates[GetUplinkOut(rack)];
  const double margin = total_rate * KNOB("MARGIN",0) / (0.2 * static_cast<double>(blocks.size() + 1));
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    double& rate = rates[GetUplinkOut(rack)];
    if (rate * 2 * static_cast<double>(topology.rack_count()) < total_rate) rate = std::max(rate - margin, 0.6 * rate);
  }}
  options.batch.striping.recombines = KNOB("REC",1);
  // Stripes that were grouped around a short outage would stay expensive after it.
  NodeTracker nodes(topology);
  for (const NodeId node : options.returning_nodes) nodes.ExpectReturn(node);
  ASSIGN_OR_RETURN(Batch batch,
                   PrepareBatch(nodes.GetExpectedTopology(), rates, blocks, options.batch));
  return std::unique_ptr<BatchEngine>(
      new BatchEngine(std::move(topology), std::move(blocks), std::move(batch), options));
}

BatchEngine::BatchEngine(Topology topology, std::vector<Block> blocks, Batch batch,
                         const EngineOptions& options)
    : options_(options),
      topology_(std::move(topology)),
      nodes_(topology_),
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
}

Decisions BatchEngine::Poll(TimePoint now) {
  std::vector<AttemptId> admitted_ids;
  if (now >= transfers_.next_round_time()) {
    RunRound(now, admitted_ids);
  } else if (is_pool_filling_ && !is_paused_) {
    is_pool_filling_ = pool_.Refill(now, !attempts_.empty());
    pricer_.Refresh(transfers_.remaining_bytes(), queue_.open_count());
  }
  next_poll_time_ = is_pool_filling_ && !is_paused_ ? now : transfers_.next_round_time();
  queue_.SkipRemainder();
  Decisions decisions{.rate_changes = transfers_.Poll(now)};
  for (const AttemptId id : admitted_ids) decisions.admissions.push_back(MakeAdmission(id));
  return decisions;
}

void BatchEngine::ReleaseFlow(AttemptId attempt, size_t flow_index) {
  transfers_.ReleaseFlow(attempt, flow_index);
}

void BatchEngine::ReleaseFlows(AttemptId attempt) { transfers_.Remove(attempt); }

void BatchEngine::ConfirmRateDecrease(AttemptId attempt) { transfers_.ConfirmDecrease(attempt); }

void BatchEngine::CommitAttempt(AttemptId id) {
  const std::optional<Attempt> attempt = FinishAttempt(id);
  if (!attempt) return;
  queue_.Commit(attempt->stripe);
  queue_.SkipRemainder();
  ++progress_.committed_stripes;
  ++progress_.plan_shapes[GetPlanShape(attempt->plan)];
  for (const LinkDemand& entry : attempt->demand) completed_bytes_[entry.link] += entry.wire_bytes;
}

void BatchEngine::FailAttempt(AttemptId id, const AttemptFailure& failure, TimePoint now) {
  const std::optional<Attempt> attempt = FinishAttempt(id);
  if (!attempt) return;
  ++progress_.failed_attempts;
  if (failure.failed_node != kNoNode) {
    nodes_.ExcludeNode(failure.failed_node, now);
    if (failure.suspends_writes) nodes_.SuspendWrites(failure.failed_node, now);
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

void BatchEngine::UpdateTopology(const Topology& topology) {
  STRIPELINE_CHECK(topology.node_count() >= topology_.node_count() &&
                   topology.rack_count() >= topology_.rack_count());
  topology_ = topology;
  nodes_.ReadReportedStates();
  transfers_.RefreshBudgets();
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
  progress.stripes_in_flight = attempts_.size();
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
          .nodes = &nodes_};
}

void BatchEngine::RunRound(TimePoint now, std::vector<AttemptId>& admitted_ids) {
  nodes_.AdvanceTime(now);
  queue_.RequeueDueRetries(now);
  transfers_.BeginRound(now);
  if (!is_paused_) {
    if (queue_.NeedsRegrouping(queue_.open_count() - attempts_.size())) {
      queue_.RegroupBlocks(nodes_.GetExpectedTopology(), GetPayloadRates(topology_, ledger()));
    }
    is_pool_filling_ = pool_.Refill(now, !attempts_.empty());
  }
  pricer_.Refresh(transfers_.remaining_bytes(), queue_.open_count());
  size_t limit = options_.max_attempts_in_flight;
  static std::optional<TimePoint> t0;
  if (!is_paused_ && !t0) t0 = now;
  if (KNOB("RAMP", 0) && t0 && now - *t0 < 2s)
    limit = std::min<size_t>(limit, 8 + KNOB("RAMP", 0) * queue_.open_count() / std::max(pricer_.reference_backlog_s(), 1.0) * (ToSeconds(now - *t0) + 0.2));
  if (!is_paused_ && attempts_.size() < limit) {
    pool_.Rebalance(now);
    pool_.AdmitCandidates([&](std::unique_ptr<Candidate> candidate) {
      if (const auto id = StartAttempt(*candidate, now)) admitted_ids.push_back(*id);
      return attempts_.size() < limit;
    });
  }
  transfers_.EndRound();
  progress_.max_stripes_in_flight =
      std::max<uint64_t>(progress_.max_stripes_in_flight, attempts_.size());
}

std::optional<AttemptId> BatchEngine::StartAttempt(Candidate& candidate, TimePoint now) {
  const absl::Status validity =
      ValidatePlan(candidate.plan, topology_, options_.batch.striping.max_pieces_per_rack);
  if (!validity.ok()) {
    queue_.RetryLater(candidate.stripe, validity.ToString(), true, now);
    return std::nullopt;
  }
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
  nodes_.ReleaseSpace(entry.mapped().plan);
  return std::move(entry.mapped());
}

}  // namespace stripeline
