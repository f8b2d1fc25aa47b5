#include "archiver/batch_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "archiver/stop_point.h"
#include "metadata/block_copies.h"

namespace stripeline {
namespace {

using Step = StripeAttempt::Step;

// Bounds the time until the engine hears of a dead node or a new share.
constexpr Duration kMaxPollInterval = 50ms;
// A poll scans the waiting stripes, so events are collected for longer when many are in flight.
constexpr Duration kPollDelayPerAttempt = 15us;
constexpr Duration kRetryInterval = 1s;
constexpr size_t kBlocksPerLookup = 200;
// A pass over all blocks yields the event loop after this many.
constexpr BlockIndex kBlocksPerStep = 100'000;

// A disk with one bad copy often has more, but a copy of a deleted block is rightly absent.
NodeId FindFailedNode(const PlanFailure& failure, const proto::LookupBlocksResponse& records) {
  const bool is_disk_suspect =
      failure.kind == PlanFailure::Kind::kBadCopy &&
      std::ranges::count_if(records.blocks(), IsArchivable) == kStripeBlockCount;
  return is_disk_suspect ? failure.node : failure.GetFailedNode();
}

absl::Status MakeSupersededError() {
  return absl::CancelledError("another attempt of the stripe was faster");
}

std::pair<DiskMask, DiskMask> GetAvoidedDisks(const NodeState& state) {
  return {state.unavailable_disks, state.slow_disks};
}

}  // namespace

Task<absl::StatusOr<std::unique_ptr<BatchRun>>> BatchRun::Create(
    LeaderServices& services, JobId job_id, const proto::ArchiveSelection& selection,
    Segment segment, std::optional<Duration> window) {
  auto run = std::make_unique<BatchRun>(services, job_id, std::move(segment));
  // The reservations are written while the batch is grouped and priced.
  run->ReserveAttempts(run->segment_.blocks.size() / kStripeBlockCount);
  EngineOptions options =
      MakeEngineOptions(selection, run->segment_, services.config, job_id.low());
  options.window = window;
  options.defers_regrouping = true;
  options.ledger.archiver = services.location;
  options.customer_rates = services.directory.customer_rates();
  Topology topology = services.directory.topology();
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    if (!topology.node_state(node).alive && services.directory.GetSilence(node) < kMaxShortOutage) {
      options.returning_nodes.push_back(node);
    }
    run->avoided_disks_.push_back(GetAvoidedDisks(topology.node_state(node)));
  }
  run->topology_revision_ = services.directory.topology_revision();
  CO_ASSIGN_OR_RETURN(run->engine_, co_await services.planning_pool.Run([&] {
    run->segment_.table.ExcludeUnusableHolders(topology, run->segment_.blocks);
    run->segment_.table.BuildIndex();
    return BatchEngine::Create(std::move(topology), std::move(run->segment_.blocks), options);
  }));
  co_return run;
}

BatchRun::BatchRun(LeaderServices& services, JobId job_id, Segment segment)
    : services_(services),
      job_id_(job_id),
      segment_(std::move(segment)),
      admission_limit_(services.directory.topology().node_count()) {}

Task<void> BatchRun::Run(JobRecorder& recorder) {
  recorder_ = &recorder;
  recorder.BeginBatch(*engine_, Clock::now());
  services_.reclaimer.SetObserver(std::bind_front(&BatchRun::NoteTombstone, this));
  co_await SleepUntil(services_.links_idle_at);
  co_await services_.channel.ResizeReserves(engine_->ledger().options().mean_block_bytes);
  services_.on_share_change = [this](LeaseLimitHandle limit) {
    lease_limits_.push_back(std::move(limit));
    has_events_.Set();
  };
  while (true) {
    if (Clock::now() >= next_limit_update_) co_await UpdateAdmissionLimit();
    has_events_.Reset();
    SynchronizeEngine();
    UpdateHolders();
    for (GroupId group = 0; group < services_.group_monitor.group_count(); ++group) {
      if (services_.group_monitor.IsDown(group)) SkipGroup(group);
    }
    const TimePoint now = Clock::now();
    engine_->SetPaused(is_paused_ || is_stopping_ || !services_.directory.is_settled() ||
                       services_.directory.is_policy_suspended() ||
                       now < services_.directory.links_idle_at());
    Decisions decisions = engine_->Poll(now);
    ReserveAttempts(engine_->CountWaitingStripes());
    for (const std::shared_ptr<Regrouping>& regrouping : decisions.regroupings) {
      Spawn(services_.executor, [&pool = services_.planning_pool, regrouping]() -> Task<void> {
        co_await pool.Run([&] { regrouping->Run(); });
      });
    }
    for (Admission& admission : decisions.admissions) StartAttempt(std::move(admission));
    for (const RateChange& change : decisions.rate_changes) {
      recorder.RecordRateChange(change, now);
      executions_.at(change.transfer)
          ->ChangeRates(change, [this, id = change.transfer](size_t flow_index) {
            engine_->ConfirmRateDecrease(id, flow_index);
            has_events_.Set();
          });
    }
    recorder.SetStage(GetStage(now), now);
    NarrowLeaseLimits();
    for (const AttemptId attempt : decisions.starved_attempts) {
      executions_.at(attempt)->Cancel(absl::CancelledError("its flows do not fit a lowered cap"));
    }
    for (const AttemptId attempt : decisions.superseded_attempts) {
      executions_.at(attempt)->Cancel(MakeSupersededError());
    }
    const bool is_idle = executions_.empty() && !is_refreshing_blocks_;
    if (is_idle && (is_stopping_ || engine_->is_finished())) break;
    const Duration poll_delay =
        std::min(kMaxPollInterval, kPollDelayPerAttempt * static_cast<int64_t>(executions_.size()));
    co_await Sleep(poll_delay);
    co_await has_events_.WaitUntil(std::min(engine_->GetNextPollTime(), now + kMaxPollInterval));
  }
  recorder.EndBatch();
  services_.on_share_change = nullptr;
  services_.links_idle_at = Clock::now() + kCapWindow;
  services_.reclaimer.SetObserver(nullptr);
}

void BatchRun::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  has_events_.Set();
}

void BatchRun::Stop() {
  is_stopping_ = true;
  for (const auto& [attempt, execution] : executions_) {
    execution->Cancel(absl::CancelledError("the job was stopped"));
  }
  has_events_.Set();
}

Task<void> BatchRun::LogSkippedBlocks() const {
  for (BlockIndex index = 0; index < segment_.table.block_count(); ++index) {
    if (const auto reason = engine_->GetSkipReason(index); reason && *reason != kGroupDownReason) {
      spdlog::info("Block stays replicated: job_id={} block_id={} reason={}", job_id_.ToHex(),
                   segment_.table.GetBlockId(index).ToHex(), *reason);
    }
    if ((index + 1) % kBlocksPerStep == 0) co_await Sleep(1ms);
  }
}

void BatchRun::ReserveAttempts(size_t waiting_stripe_count) {
  services_.attempts.SetPoolSize(std::min(waiting_stripe_count, admission_limit_.initial_limit()));
}

Task<void> BatchRun::UpdateAdmissionLimit() {
  const TimePoint start = Clock::now();
  co_await Sleep(0s);
  const TimePoint now = Clock::now();
  admission_limit_.Update(now - start, services_.directory.GetMedianTaskLoopDelay(now),
                          executions_.size());
  engine_->SetAttemptLimit(admission_limit_.limit());
  engine_->SetMinRoundInterval(admission_limit_.GetMinRoundInterval());
  next_limit_update_ = now + AdmissionLimit::kUpdateInterval;
}

proto::JobStage BatchRun::GetStage(TimePoint now) const {
  if (is_paused_) return proto::STAGE_PAUSED;
  if (!services_.directory.is_settled() || now < services_.directory.links_idle_at()) {
    return proto::STAGE_NODES;
  }
  return executions_.size() >= admission_limit_.limit() ? proto::STAGE_ADMISSION
                                                        : proto::STAGE_RUNNING;
}

void BatchRun::SynchronizeEngine() {
  const NodeDirectory& directory = services_.directory;
  // Missing leases would look like dead nodes, and their blocks would be skipped.
  if (!directory.is_settled()) return;
  const Topology& topology = directory.topology();
  if (topology_revision_ != directory.topology_revision()) {
    topology_revision_ = directory.topology_revision();
    engine_->UpdateTopology(topology);
    recorder_->RecordTopologyChange(Clock::now());
  }
  if (state_revision_ == directory.state_revision()) return;
  state_revision_ = directory.state_revision();
  avoided_disks_.resize(topology.node_count());
  bool have_disks_changed = false;
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    const NodeState& state = topology.node_state(node);
    engine_->SetNodeState(node, state);
    have_disks_changed |=
        std::exchange(avoided_disks_[node], GetAvoidedDisks(state)) != GetAvoidedDisks(state);
  }
  recorder_->RecordNodeStates(Clock::now());
  if (have_disks_changed) stale_block_count_ = segment_.table.block_count();
  for (const LinkId link : topology.links()) {
    engine_->SetCustomerLoad(link,
                             directory.customer_rates()[link] + directory.repair_rates()[link]);
  }
  for (const auto& [attempt, execution] : executions_) execution->GrantMinRates(engine_->ledger());
}

void BatchRun::NarrowLeaseLimits() {
  if (!executions_.empty() && topology_revision_ != services_.directory.topology_revision()) return;
  for (const LeaseLimitHandle& limit : std::exchange(lease_limits_, {})) {
    for (const auto& [attempt, execution] : executions_) execution->LimitUnconfirmedSenders(*limit);
  }
}

void BatchRun::UpdateHolders() {
  for (BlockIndex count = 0; count < kBlocksPerStep && stale_block_count_ > 0; ++count) {
    --stale_block_count_;
    const BlockIndex index = next_stale_block_;
    if (++next_stale_block_ == segment_.table.block_count()) next_stale_block_ = 0;
    Block block = engine_->blocks()[index];
    const ReplicaNodes holders = segment_.table.GetUsableHolders(index, engine_->topology());
    if (std::exchange(block.holders, holders) != holders) engine_->UpdateBlock(index, block);
  }
}

void BatchRun::StartAttempt(Admission admission) {
  const GroupId group = GetGroup(admission.stripe.blocks.front());
  const std::optional<AttemptIds> reservation = services_.attempts.TakeReservation(group);
  recorder_->RecordAdmission(admission, Clock::now());
  latest_plan_ = admission.plan;
  blocks_in_flight_.insert(admission.stripe.blocks.begin(), admission.stripe.blocks.end());
  std::vector<InputBinding> inputs =
      segment_.table.BindInputs(admission.stripe, admission.plan, group);
  StripeAttempt protocol(reservation ? *reservation : AttemptIds::Generate(group), job_id_,
                         std::move(admission.plan), std::move(inputs));

  PlanBindings bindings = protocol.bindings();
  bindings.get_address = [this](NodeId node) { return services_.directory.GetAddress(node); };
  auto execution = std::make_shared<PlanExecution>(
      services_.channel, CompilePlan(protocol.plan(), bindings), std::move(admission.flows),
      [this, id = admission.attempt](size_t flow_index) {
        ReachStopPoint("flow-ended");
        recorder_->RecordFlowEnd(id, flow_index, Clock::now());
        engine_->ReleaseFlow(id, flow_index);
        has_events_.Set();
      });
  execution->GrantMinRates(engine_->ledger());
  executions_.emplace(admission.attempt, execution);
  Spawn(services_.executor, RunAttempt({.id = admission.attempt,
                                        .stripe = admission.stripe,
                                        .group = group,
                                        .protocol = std::move(protocol),
                                        .is_reserved = reservation.has_value(),
                                        .execution = std::move(execution)}));
}

Task<void> BatchRun::RunAttempt(Attempt attempt) {
  co_await OpenAndExecute(attempt);
  co_await ResolveAttempt(attempt);
  if (attempt.protocol.step() == Step::kCommitted) {
    recorder_->RecordCommit(attempt.id, Clock::now());
    engine_->CommitAttempt(attempt.id);
    admission_limit_.RecordCommit();
  } else {
    co_await HandleFailure(attempt);
  }
  for (const BlockIndex index : attempt.stripe.blocks)
    blocks_in_flight_.erase(blocks_in_flight_.find(index));
  executions_.erase(attempt.id);
  has_events_.Set();
}

Task<void> BatchRun::OpenAttempt(Attempt& attempt) {
  StripeAttempt& protocol = attempt.protocol;
  protocol.OnOpenResult(
      co_await services_.attempts.OpenAttempt(attempt.group, protocol.MakeOpenEntry()));
  ReachStopPoint("attempt-opened");
  if (protocol.step() != Step::kRun) attempt.execution->Cancel(protocol.GetFailure().status);
}

Task<void> BatchRun::OpenAndExecute(Attempt& attempt) {
  Event is_open;
  Spawn(services_.executor, [&]() -> Task<void> {
    co_await OpenAttempt(attempt);
    is_open.Set();
  });
  if (!attempt.is_reserved || !attempt.protocol.IsCoveredByReservation()) co_await is_open.Wait();
  PlanResult result = co_await attempt.execution->Run();
  recorder_->RecordRun(attempt.id, result, Clock::now());
  engine_->ReleaseFlows(attempt.id);
  has_events_.Set();
  co_await is_open.Wait();
  attempt.protocol.OnRunResult(std::move(result));
}

Task<void> BatchRun::ResolveAttempt(Attempt& attempt) {
  StripeAttempt& protocol = attempt.protocol;
  if (protocol.step() == Step::kCommit && !engine_->ClaimCommit(attempt.id)) {
    protocol.OnResolution(MakeSupersededError());
  }
  if (protocol.step() == Step::kCommit) {
    ReachStopPoint("pieces-verified");
    protocol.OnResolution(
        co_await services_.attempts.CommitStripe(attempt.group, protocol.MakeCommit()));
    ReachStopPoint("commit-answered");
  }
  while (protocol.step() == Step::kAbort) {
    const auto result =
        co_await services_.attempts.AbortAttempt(attempt.group, protocol.stripe_id());
    if (absl::IsUnavailable(result.status())) {
      // The abort goes on in the background. The job's next pass finds out whether it was too late.
      SkipGroup(attempt.group);
      co_return;
    }
    protocol.OnResolution(result);
    if (protocol.step() == Step::kAbort) co_await Sleep(kRetryInterval);
  }
}

Task<std::optional<proto::LookupBlocksResponse>> BatchRun::LookUpBlocks(
    std::span<const BlockIndex> indexes) {
  const GroupId group = GetGroup(indexes.front());
  proto::LookupBlocksRequest request;
  for (const BlockIndex index : indexes) {
    request.add_block_ids(segment_.table.GetBlockId(index).ToBytes());
  }
  while (true) {
    auto response = co_await services_.group_monitor.Call(group, request);
    if (response.ok()) co_return *std::move(response);
    if (absl::IsUnavailable(response.status())) {
      SkipGroup(group);
      co_return std::nullopt;
    }
    spdlog::error("LookupBlocks failed: {}", response.status().ToString());
    co_await Sleep(kRetryInterval);
  }
}

Task<void> BatchRun::HandleFailure(const Attempt& attempt) {
  const PlanFailure failure = attempt.protocol.GetFailure();
  const std::string cause(failure.status.message());
  recorder_->RecordAbort(attempt.id, {.cause = cause, .failed_node = failure.node}, Clock::now());
  // Its rival may have committed, and the copies that it found missing are then rightly gone.
  const auto end_if_superseded = [&] {
    if (!engine_->IsSuperseded(attempt.id)) return false;
    engine_->FailAttempt(attempt.id, {}, Clock::now());
    return true;
  };
  if (end_if_superseded()) co_return;
  if (!is_stopping_) {
    spdlog::warn("Attempt aborted: stripe_id={} cause={}", attempt.protocol.stripe_id().ToHex(),
                 cause);
  }
  if (const auto& bad_copies = attempt.protocol.bad_copies(); !bad_copies.empty()) {
    proto::ReportBadCopiesRequest report;
    report.mutable_copies()->Assign(bad_copies.begin(), bad_copies.end());
    report.set_cause(cause);
    const auto response = co_await services_.group_monitor.Call(attempt.group, std::move(report));
    if (!response.ok()) spdlog::error("ReportBadCopies failed: {}", response.status().ToString());
  }
  // An unresolved attempt may have committed, and its blocks would then look deleted.
  std::optional<proto::LookupBlocksResponse> records;
  if (attempt.protocol.step() == Step::kAborted)
    records = co_await LookUpBlocks(attempt.stripe.blocks);
  if (end_if_superseded()) co_return;
  if (!records) {
    engine_->FailAttempt(attempt.id, {.cause = cause, .counts_toward_limit = false}, Clock::now());
    co_return;
  }
  SynchronizeEngine();
  for (const BlockIndex index : attempt.stripe.blocks) {
    // A rival attempt may yet commit a deleted block that it has pinned.
    if (blocks_in_flight_.count(index) == 1) RefreshBlock(index, *records);
  }
  engine_->FailAttempt(attempt.id,
                       {.cause = cause,
                        .failed_node = FindFailedNode(failure, *records),
                        .reporting_node = failure.reporting_node,
                        .counts_toward_limit = failure.CanRecur(),
                        .suspends_writes = failure.kind == PlanFailure::Kind::kDiskFault},
                       Clock::now());
}

void BatchRun::RefreshBlock(BlockIndex index, const proto::LookupBlocksResponse& records) {
  const auto record = std::ranges::find(
      records.blocks(), segment_.table.GetBlockId(index).ToBytes(), &proto::BlockRecord::block_id);
  if (record == records.blocks().end() || !IsArchivable(*record)) {
    engine_->RemoveBlock(index);
    return;
  }
  absl::StatusOr<Block> block = segment_.table.UpdateBlock(index, *record);
  if (!block.ok()) return;
  block->read_rate = engine_->blocks()[index].read_rate;
  block->holders = segment_.table.GetUsableHolders(index, engine_->topology());
  engine_->UpdateBlock(index, *block);
}

void BatchRun::NoteTombstone(const proto::CopyRecord& tombstone) {
  if (tombstone.tombstone_cause() == proto::TOMBSTONE_SPARE_REPLICA) return;
  const auto block_id = BlockId::FromBytes(tombstone.block_id());
  const auto index = block_id.ok() ? segment_.table.FindBlock(*block_id) : std::nullopt;
  if (!index) return;
  changed_blocks_.emplace(GetGroup(*index), *index);
  if (!std::exchange(is_refreshing_blocks_, true))
    Spawn(services_.executor, RefreshChangedBlocks());
}

Task<void> BatchRun::RefreshChangedBlocks() {
  while (!changed_blocks_.empty()) {
    std::vector<BlockIndex> indexes;
    const GroupId group = changed_blocks_.begin()->first;
    while (!changed_blocks_.empty() && changed_blocks_.begin()->first == group &&
           indexes.size() < kBlocksPerLookup) {
      indexes.push_back(changed_blocks_.extract(changed_blocks_.begin()).value().second);
    }
    const auto records = co_await LookUpBlocks(indexes);
    if (!records) continue;
    for (const BlockIndex index : indexes) {
      // An attempt may have committed the block; if it fails, it refreshes its blocks itself.
      if (!blocks_in_flight_.contains(index)) RefreshBlock(index, *records);
    }
  }
  is_refreshing_blocks_ = false;
  has_events_.Set();
}

}  // namespace stripeline
