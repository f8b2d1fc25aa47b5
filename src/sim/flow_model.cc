#include "sim/flow_model.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/units.h"
#include "planning/plan_validator.h"

namespace stripeline {
namespace {

// The latencies of the real processes, the same for every scenario. See journal/model.md.
constexpr Duration kJobStartLatency = 300ms;
constexpr Duration kPlanningTimePerBlock = 3us;
// A job waits only for its first segment, and prepares the others while stripes run.
constexpr size_t kMaxFirstSegmentBlockCount = 2'000'000;
constexpr Duration kDispatchLatency = 30ms;
constexpr Duration kConfirmationLatency = 5ms;
// From the end of one flow to the first byte of a held one: a report, a rate and a handshake.
constexpr Duration kResumeLatency = 10ms;
constexpr Duration kCommitLatency = 100ms;
constexpr Duration kReclaimLatency = 30ms;
constexpr Duration kHeartbeatTimeout = 3s;
// The lease of an unreachable node, then the retransmissions of its kernel.
constexpr Duration kLeaseExpiry = 2s + kMaxRetransmissionTime;
constexpr Duration kArchiverTakeoverTime = 1s;
constexpr Duration kMetaFailoverTime = 3s;

// Events are handled in batches of this duration, as on the archiver's event loop.
constexpr Duration kEventResolution = 2ms;
constexpr Duration kStallTimeout = 1h;
// A slower attempt counts as held; its end could overflow a Duration.
constexpr Duration kMaxTransferTime = 10'000h;
constexpr Duration kNever = Duration::max();
// Customers cannot take this fraction of a slowed link from archival.
constexpr double kMinArchivalFraction = 0.1;
constexpr float kMinUnreportedEfficiency = 0.99;
// A live cluster reports its read rates but not the sizes of its reads.
constexpr double kDefaultReadBytes = 48 * 1024;

// Returns whether none of `flows` enters or leaves the rack of `flow`.
bool IsInLocalChain(const Topology& topology, std::span<const ModelFlow> flows, const Flow& flow) {
  return std::ranges::none_of(flows, [&](const ModelFlow& other) {
    return CrossesUplink(topology, other.flow, topology.rack_of(flow.source));
  });
}

}  // namespace

Duration GetPlanningTime(size_t block_count) {
  block_count = std::min(block_count, kMaxFirstSegmentBlockCount);
  return kJobStartLatency + (kPlanningTimePerBlock * static_cast<int64_t>(block_count));
}

absl::Status CheckModelBlockCount(size_t block_count) {
  if (block_count <= kMaxModelBlockCount) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "too many blocks to model: block_count>=%d max_block_count=%d. Model a part of the data; "
      "time grows in proportion. At the ceiling of %.0f stripes/s, these blocks take at least %s",
      block_count, kMaxModelBlockCount, kMaxStripesPerSecond,
      FormatDuration(FromSeconds(static_cast<double>(block_count) / kStripeBlockCount /
                                 kMaxStripesPerSecond))));
}

absl::StatusOr<std::unique_ptr<FlowModel>> FlowModel::Create(
    Topology topology, std::vector<Block> blocks, const std::vector<double>& customer_rates,
    EngineOptions options) {
  options.customer_rates = customer_rates;
  ASSIGN_OR_RETURN(auto engine, BatchEngine::Create(topology, std::move(blocks), options));
  std::unique_ptr<FlowModel> model(new FlowModel(std::move(topology), std::move(engine)));
  model->max_pieces_per_rack_ = options.batch.striping.max_pieces_per_rack;
  model->SetCustomerRates(customer_rates, kDefaultReadBytes);
  return model;
}

FlowModel::FlowModel(Topology topology, std::unique_ptr<BatchEngine> engine)
    : topology_(std::move(topology)),
      engine_(std::move(engine)),
      meter_(topology_),
      planning_time_(GetPlanningTime(block_count())),
      archiver_ready_time_(planning_time_) {
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    nodes_.push_back({.state = topology_.node_state(node)});
  }
}

absl::StatusOr<ModelResult> FlowModel::Run(std::optional<Duration> window,
                                           const std::stop_token& stop_token) {
  window_ = window;
  result_.elapsed = planning_time_;
  recorder_.BeginBatch(*engine_, TimePoint());
  Duration last_activity_time{};
  while (!engine_->is_finished()) {
    if (stop_token.stop_requested()) return absl::CancelledError("the model was cancelled");
    now_ = std::max(now_ + kEventResolution, GetNextEventTime());
    // A held attempt has no phase end, so it does not count as activity.
    if (!phase_ends_.empty() || !actions_.empty()) last_activity_time = now_;
    if (now_ > std::max(last_activity_time, archiver_ready_time_) + kStallTimeout) {
      const std::string cause =
          attempts_.empty()
              ? engine_->GetProgress().stall_cause
              : absl::StrCat("no attempt gets a rate: attempt_count=", attempts_.size());
      return absl::FailedPreconditionError("the batch cannot finish: " + cause);
    }
    HandleDueEvents();
    if (now_ < archiver_ready_time_) continue;
    recorder_.SetStage(proto::STAGE_RUNNING, TimePoint(now_));
    if (max_commit_delay_) engine_->SetPaused(meta_ready_time_ > now_ + *max_commit_delay_);
    Decisions decisions = engine_->Poll(TimePoint(now_));
    for (Admission& admission : decisions.admissions) StartAttempt(std::move(admission));
    for (const RateChange& change : decisions.rate_changes) ChangeRates(change);
    for (const AttemptId id : decisions.superseded_attempts) {
      FailAfter(*attempts_.at(id), kDispatchLatency, {.cause = "superseded"});
    }
    UpdateSlowedAttempts();
  }
  result_.elapsed = std::max(result_.elapsed, now_);
  recorder_.SetStage(proto::STAGE_RECLAIM, TimePoint(now_));
  for (RackId rack = 0; rack < topology_.rack_count(); ++rack) {
    const float commit_s =
        recorder_.mutable_profile().racks(static_cast<int>(rack)).last_commit_s();
    if (commit_s > 0)
      recorder_.RecordDelete(rack, TimePoint(FromSeconds(commit_s) + kReclaimLatency));
  }
  result_.profile = recorder_.GetProfile(TimePoint(result_.elapsed));
  result_.progress = engine_->GetProgress();
  result_.cap_peak_ratio = meter_.peak_ratio();
  if (result_.cap_peak_ratio > 1) {
    result_.promise_violations.push_back(
        absl::StrCat("link cap exceeded: cap_peak_ratio=", result_.cap_peak_ratio));
  }
  for (const LinkId link : engine_->GetBottleneckLinks(topology_.links().size())) {
    result_.links.push_back(engine_->GetLinkUsage(link));
  }
  return std::move(result_);
}

void FlowModel::Schedule(Duration time, std::function<void()> action) {
  actions_.emplace(time, std::move(action));
}

void FlowModel::SetNodeReachable(NodeId node, bool is_reachable) {
  nodes_[node].outage_count += is_reachable ? -1 : 1;
  unusable_node_count_ += is_reachable ? -1 : 1;
  for (Attempt* attempt : ListAttempts()) FailIfNodeUnusable(*attempt);
  Schedule(now_ + (is_reachable ? 1s : kHeartbeatTimeout), [this, node] {
    nodes_[node].state.alive = nodes_[node].outage_count == 0;
    ReportNodeState(node);
  });
}

void FlowModel::SetDiskFull(NodeId node, bool is_full) {
  nodes_[node].disk_full_count += is_full ? 1 : -1;
  unusable_node_count_ += is_full ? 1 : -1;
  for (Attempt* attempt : ListAttempts()) FailIfNodeUnusable(*attempt);
  ReportNodeState(node);
}

void FlowModel::SetLinkSlowdown(LinkId link, double factor) {
  if (factor < 1) {
    link_slowdowns_[link].factor = factor;
  } else {
    link_slowdowns_.erase(link);
  }
  for (Attempt* attempt : ListAttempts()) UpdateSpeed(*attempt);
}

void FlowModel::SetNodeSpeed(NodeId node, double factor) {
  node_speeds_.resize(topology_.node_count(), 1);
  node_speeds_[node] = factor;
  for (Attempt* attempt : ListAttempts()) UpdateSpeed(*attempt);
}

void FlowModel::SetCustomerRates(const std::vector<double>& rates, double read_bytes) {
  customer_rates_ = rates;
  customer_rates_.resize(topology_.link_id_limit());
  pacing_efficiencies_.resize(topology_.link_id_limit());
  for (const LinkId link : topology_.links()) {
    engine_->SetCustomerLoad(link, customer_rates_[link]);
    pacing_efficiencies_[link] = static_cast<float>(
        GetPacingEfficiency(topology_.link_rate(link), customer_rates_[link], read_bytes));
  }
}

void FlowModel::FailOverArchiver() {
  for (Attempt* attempt : ListAttempts()) {
    FailAfter(*attempt, kArchiverTakeoverTime,
              {.cause = "archiver failover", .counts_toward_limit = false});
  }
  recorder_.SetStage(proto::STAGE_FAILOVER, TimePoint(now_));
  archiver_ready_time_ = now_ + kArchiverTakeoverTime + planning_time_;
}

void FlowModel::FailOverMeta() { meta_ready_time_ = now_ + kMetaFailoverTime; }

void FlowModel::DeleteBlock(BlockIndex index) { engine_->RemoveBlock(index); }

std::vector<NodeId> FlowModel::ListNodesByLoad() const {
  std::vector<NodeId> nodes(topology_.node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::sort(nodes, std::greater(), [this](NodeId node) {
    return std::pair(meter_.GetRate(GetNodeOutLink(node)) + meter_.GetRate(GetNodeInLink(node)),
                     node);
  });
  return nodes;
}

Duration FlowModel::GetNextEventTime() const {
  Duration time = std::max(archiver_ready_time_, engine_->GetNextPollTime().time_since_epoch());
  if (!phase_ends_.empty()) time = std::min(time, phase_ends_.top().first);
  if (!confirmations_.empty()) time = std::min(time, confirmations_.front().first);
  if (!actions_.empty()) time = std::min(time, actions_.begin()->first);
  return time;
}

void FlowModel::HandleDueEvents() {
  while (!actions_.empty() && actions_.begin()->first <= now_) {
    actions_.extract(actions_.begin()).mapped()();
  }
  for (; !confirmations_.empty() && confirmations_.front().first <= now_; confirmations_.pop()) {
    const RateChange& change = confirmations_.front().second;
    for (const FlowRate& flow : change.rates)
      engine_->ConfirmRateDecrease(change.transfer, flow.flow_index);
  }
  while (!phase_ends_.empty()) {
    const auto [time, id] = phase_ends_.top();
    const auto entry = attempts_.find(id);
    const bool is_stale = entry == attempts_.end() || entry->second->phase_end != time;
    if (!is_stale && time > now_) break;
    phase_ends_.pop();
    if (!is_stale) EndPhase(*entry->second);
  }
}

void FlowModel::StartAttempt(Admission admission) {
  Attempt& attempt = *(attempts_[admission.attempt] = std::make_unique<Attempt>());
  recorder_.RecordAdmission(admission, TimePoint(now_));
  attempt.admission_time = now_;
  attempt.flows = ListModelFlows(admission);
  for (const ModelFlow& flow : attempt.flows) meter_.ChangeRate(flow.flow, flow.cost, 0, flow.rate);
  attempt.progress_time = now_ + kDispatchLatency + GetChainFillTime(attempt.flows);
  attempt.admission = std::move(admission);
  UpdateSpeed(attempt);
  FailIfNodeUnusable(attempt);
}

void FlowModel::ChangeRates(const RateChange& change) {
  Attempt& attempt = *attempts_.at(change.transfer);
  if (attempt.phase != Phase::kTransferring) return;
  recorder_.RecordRateChange(change, TimePoint(now_));
  result_.rate_change_count += change.rates.size();
  const Duration earlier_fill_time = GetChainFillTime(attempt.flows);
  for (const auto& [index, rate] : change.rates) {
    ModelFlow& flow = attempt.flows[index];
    meter_.ChangeRate(flow.flow, flow.cost, std::exchange(flow.rate, rate), rate);
  }
  const Duration fill_time = GetChainFillTime(attempt.flows);
  if (attempt.plans_per_s == 0) {
    attempt.progress_time = std::max(attempt.progress_time, now_ + kResumeLatency) +
                            std::max(fill_time - earlier_fill_time, {});
  }
  attempt.progress_time = std::min(attempt.progress_time, now_ + kDispatchLatency + fill_time);
  if (change.is_decrease) confirmations_.emplace(now_ + kConfirmationLatency, change);
  UpdateSpeed(attempt);
}

void FlowModel::UpdateProgress(Attempt& attempt) const {
  if (now_ <= attempt.progress_time) return;
  const double sent_fraction = attempt.plans_per_s * ToSeconds(now_ - attempt.progress_time);
  attempt.progress = std::min(1.0, attempt.progress + sent_fraction);
  attempt.progress_time = now_;
}

double FlowModel::GetDeliveredFraction(AttemptId id, const Flow& flow) {
  double fraction = 1;
  topology_.VisitPath(flow.source, flow.destination, [&](LinkId link) {
    fraction = std::min<double>(fraction, pacing_efficiencies_[link]);
    if (link_slowdowns_.empty() || !link_slowdowns_.contains(link)) return;
    LinkSlowdown& slowdown = link_slowdowns_.at(link);
    slowdown.attempt_ids.insert(id);
    const double real_rate = topology_.link_rate(link) * slowdown.factor;
    const double free_rate =
        std::max(real_rate - customer_rates_[link], kMinArchivalFraction * real_rate);
    if (meter_.GetRate(link) > free_rate) {
      fraction = std::min(fraction, free_rate / meter_.GetRate(link));
    }
  });
  return fraction;
}

double FlowModel::GetNodeSpeed(const Flow& flow) const {
  return node_speeds_.empty() ? 1
                              : std::min(node_speeds_[flow.source], node_speeds_[flow.destination]);
}

Duration FlowModel::GetLocalChainDelay(const Attempt& attempt) const {
  Duration delay{};
  for (const ModelFlow& flow : attempt.flows) {
    const double speed = GetNodeSpeed(flow.flow);
    if (speed == 1 || flow.rate == 0 || !IsInLocalChain(topology_, attempt.flows, flow.flow))
      continue;
    const Duration duration = FromSeconds(flow.cost.wire_bytes / (speed * flow.rate));
    delay = std::max(delay, attempt.admission_time + duration - now_);
  }
  return delay;
}

void FlowModel::UpdateSlowedAttempts() {
  for (auto& [link, slowdown] : link_slowdowns_) {
    const double rate = meter_.GetRate(link);
    if (std::exchange(slowdown.granted_rate, rate) == rate) continue;
    for (const AttemptId id : std::exchange(slowdown.attempt_ids, {})) {
      if (const auto entry = attempts_.find(id); entry != attempts_.end())
        UpdateSpeed(*entry->second);
    }
  }
}

void FlowModel::UpdateSpeed(Attempt& attempt) {
  if (attempt.phase != Phase::kTransferring) return;
  UpdateProgress(attempt);
  attempt.plans_per_s = kUnlimitedRate;
  attempt.next_release = 1;
  for (const ModelFlow& flow : attempt.flows) {
    if (flow.is_stopped) continue;
    attempt.next_release = std::min(attempt.next_release, flow.release_progress);
    double speed = GetNodeSpeed(flow.flow);
    if (speed < 1 && IsInLocalChain(topology_, attempt.flows, flow.flow)) speed = 1;
    attempt.plans_per_s = std::min(
        attempt.plans_per_s, speed * GetDeliveredFraction(attempt.admission.attempt, flow.flow) *
                                 flow.rate * flow.end_progress / flow.cost.wire_bytes);
  }
  const double remaining = std::max(0.0, attempt.next_release - attempt.progress);
  SetPhase(attempt, Phase::kTransferring,
           remaining < attempt.plans_per_s * ToSeconds(kMaxTransferTime)
               ? attempt.progress_time + FromSeconds(remaining / attempt.plans_per_s)
               : kNever);
}

void FlowModel::SetPhase(Attempt& attempt, Phase phase, Duration end) {
  attempt.phase = phase;
  attempt.phase_end = end;
  if (end != kNever) phase_ends_.emplace(end, attempt.admission.attempt);
}

void FlowModel::EndPhase(Attempt& attempt) {
  const AttemptId id = attempt.admission.attempt;
  switch (attempt.phase) {
    case Phase::kTransferring:
      ReleaseFinishedFlows(attempt);
      return;
    case Phase::kEndingLocalChain:
      EndTransfer(attempt);
      return;
    case Phase::kCommitting:
      if (engine_->ClaimCommit(id)) {
        Commit(attempt);
        break;
      }
      attempt.failure = {.cause = "superseded"};
      [[fallthrough]];
    case Phase::kFailing:
      recorder_.RecordAbort(id, attempt.failure, TimePoint(now_));
      engine_->FailAttempt(id, attempt.failure, TimePoint(now_));
      break;
  }
  attempts_.erase(id);
}

void FlowModel::ReleaseFinishedFlows(Attempt& attempt) {
  UpdateProgress(attempt);
  attempt.progress = std::max(attempt.progress, attempt.next_release);
  const AttemptId id = attempt.admission.attempt;
  const Duration local_delay = attempt.progress < 1 ? Duration() : GetLocalChainDelay(attempt);
  for (size_t index = 0; index < attempt.flows.size(); ++index) {
    const ModelFlow& flow = attempt.flows[index];
    if (flow.release_progress > attempt.progress) continue;
    if (local_delay > 0s && IsInLocalChain(topology_, attempt.flows, flow.flow)) continue;
    StopFlow(attempt.flows[index], attempt.progress);
    recorder_.RecordFlowEnd(id, index, TimePoint(now_));
    engine_->ReleaseFlow(id, index);
  }
  if (attempt.progress < 1) {
    UpdateSpeed(attempt);
  } else if (local_delay > 0s) {
    SetPhase(attempt, Phase::kEndingLocalChain, now_ + local_delay);
  } else {
    EndTransfer(attempt);
  }
}

void FlowModel::EndTransfer(Attempt& attempt) {
  const AttemptId id = attempt.admission.attempt;
  for (size_t index = 0; index < attempt.flows.size(); ++index) {
    if (!attempt.flows[index].is_stopped) recorder_.RecordFlowEnd(id, index, TimePoint(now_));
    StopFlow(attempt.flows[index], 1);
  }
  recorder_.RecordRun(id, MakePlanResult(attempt), TimePoint(now_));
  engine_->ReleaseFlows(id);
  meta_ready_time_ = std::max(now_, meta_ready_time_) + FromSeconds(1 / kMaxStripesPerSecond);
  SetPhase(attempt, Phase::kCommitting, meta_ready_time_ + kCommitLatency);
}

// Reports the whole time for each cause that applies; the recorder keeps only the actual delay.
PlanResult FlowModel::MakePlanResult(const Attempt& attempt) const {
  const auto elapsed_ms = static_cast<uint32_t>(ToMilliseconds(now_ - attempt.admission_time));
  TaskTiming timing{.sent_at = TimePoint(attempt.admission_time + kDispatchLatency),
                    .ended_at = TimePoint(now_)};
  bool yields_to_reads = false;
  for (const ModelFlow& flow : attempt.flows) {
    topology_.VisitPath(flow.flow.source, flow.flow.destination, [&](LinkId link) {
      yields_to_reads |= pacing_efficiencies_[link] < kMinUnreportedEfficiency;
      if (link_slowdowns_.contains(link)) timing.waits.set_network_ms(elapsed_ms);
    });
  }
  if (yields_to_reads && timing.waits.network_ms() == 0) timing.waits.set_reads_ms(elapsed_ms);
  return {.started_at = TimePoint(attempt.admission_time), .task_timings = {timing}};
}

void FlowModel::StopFlow(ModelFlow& flow, double progress) {
  if (std::exchange(flow.is_stopped, true)) return;
  meter_.ChangeRate(flow.flow, flow.cost, flow.rate, 0);
  if (topology_.rack_of(flow.flow.source) == topology_.rack_of(flow.flow.destination)) return;
  result_.cross_rack_bytes += static_cast<uint64_t>(static_cast<double>(flow.flow.bytes) *
                                                    std::min(1.0, progress / flow.end_progress));
}

void FlowModel::FailIfNodeUnusable(Attempt& attempt) {
  if (unusable_node_count_ == 0 || attempt.phase == Phase::kFailing) return;
  const Admission& admission = attempt.admission;
  const auto check_node = [&](NodeId node) {
    if (nodes_[node].outage_count == 0) return;
    FailAfter(attempt, kLeaseExpiry,
              {.cause = "node unreachable", .failed_node = node, .counts_toward_limit = false});
  };
  for (const GrantedFlow& granted : admission.flows) check_node(granted.flow.source);
  for (const KeptReplica& kept : admission.plan.kept) check_node(kept.node);
  for (const PlanStep& step : admission.plan.steps) check_node(step.node);
  for (const PlanOutput& output : admission.plan.outputs) {
    check_node(output.node);
    if (nodes_[output.node].disk_full_count == 0) continue;
    FailAfter(attempt, kDispatchLatency, {.cause = "disk full", .failed_node = output.node});
  }
}

void FlowModel::FailAfter(Attempt& attempt, Duration delay, AttemptFailure failure) {
  if (attempt.phase == Phase::kFailing) return;
  if (attempt.phase != Phase::kCommitting) {
    UpdateProgress(attempt);
    for (ModelFlow& flow : attempt.flows) StopFlow(flow, attempt.progress);
    recorder_.RecordRun(attempt.admission.attempt, {}, TimePoint(now_));
  }
  attempt.failure = std::move(failure);
  SetPhase(attempt, Phase::kFailing, now_ + delay);
}

void FlowModel::Commit(Attempt& attempt) {
  const Admission& admission = attempt.admission;
  const Plan& plan = admission.plan;
  absl::InlinedVector<NodeId, kStripeBlockCount + kStripeParityCount> piece_nodes;
  uint64_t archived_bytes = 0;
  for (size_t input = 0; input < plan.inputs.size(); ++input) {
    const auto length = static_cast<int64_t>(plan.inputs[input].length);
    archived_bytes += length;
    piece_nodes.push_back(plan.kept[input].node);
    if (plan.kept[input].is_move()) AddFreeBytes(plan.kept[input].node, -length);
    for (const NodeId holder : plan.inputs[input].holders) {
      if (holder != kNoNode && holder != plan.kept[input].node) AddFreeBytes(holder, length);
    }
  }
  for (const PlanOutput& output : plan.outputs) {
    piece_nodes.push_back(output.node);
    AddFreeBytes(output.node, -static_cast<int64_t>(output.length));
    result_.parity_bytes += output.length;
  }
  const absl::Status placement =
      ValidateStripePlacement(piece_nodes, topology_, max_pieces_per_rack_);
  if (!placement.ok()) result_.promise_violations.emplace_back(placement.message());
  result_.disk_read_bytes += ComputeDiskReadBytes(plan);
  result_.elapsed = now_ + kReclaimLatency;
  result_.longest_attempt_time =
      std::max(result_.longest_attempt_time, now_ - attempt.admission_time);
  if (window_ && result_.elapsed <= *window_) result_.archived_bytes_in_window += archived_bytes;
  if (commit_observer_) commit_observer_(admission);
  recorder_.RecordCommit(admission.attempt, TimePoint(now_));
  engine_->CommitAttempt(admission.attempt);
}

void FlowModel::AddFreeBytes(NodeId node, int64_t bytes) {
  result_.freed_bytes += bytes;
  uint64_t& free_bytes = nodes_[node].state.free_bytes;
  if (free_bytes == kUnlimitedBytes) return;
  if (bytes < 0 && std::cmp_less(free_bytes, -bytes)) {
    result_.promise_violations.push_back(
        absl::StrCat("disk overfilled: node=", topology_.node(node).name));
    return;
  }
  free_bytes += bytes;
  ReportNodeState(node);
}

void FlowModel::SetNodeDisks(NodeId node, const NodeDisks& disks) {
  topology_.SetNodeDisks(node, disks);
  engine_->UpdateTopology(topology_);
  recorder_.RecordTopologyChange(TimePoint(now_));
  for (NodeId other = 0; other < nodes_.size(); ++other) ReportNodeState(other);
}

void FlowModel::ReportNodeState(NodeId node) {
  NodeState state = nodes_[node].state;
  if (nodes_[node].disk_full_count > 0) state.free_bytes = 0;
  engine_->SetNodeState(node, state);
}

std::vector<FlowModel::Attempt*> FlowModel::ListAttempts() {
  std::vector<Attempt*> attempts;
  attempts.reserve(attempts_.size());
  for (const auto& [id, attempt] : attempts_) attempts.push_back(attempt.get());
  std::ranges::sort(attempts, {},
                    [](const Attempt* attempt) { return attempt->admission.attempt; });
  return attempts;
}

}  // namespace stripeline
