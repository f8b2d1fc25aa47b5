#include "archiver/archive_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "archiver/hot_replica_drop.h"
#include "archiver/job_forecast.h"
#include "archiver/meta_retry.h"
#include "base/units.h"
#include "monitoring/job_report.h"
#include "monitoring/job_summary.h"
#include "planning/plan_validator.h"

namespace stripeline {
namespace {

// The first segment is small, so that stripes start within seconds whatever the size of the batch.
// Each further one is listed and priced while the previous one runs. The largest takes about 5 GB.
constexpr size_t kFirstSegmentBlocks = 250'000;
// Each group is grouped by itself, so the first segment has that many for each, up to this limit.
constexpr size_t kMaxFirstSegmentGroupCount = 8;
constexpr size_t kSegmentGrowthFactor = 8;
constexpr size_t kMaxSegmentBlocks = 32'000'000;

// Blocks that failed or were unreachable get further passes, this far apart.
constexpr int kMaxPassCount = 4;
constexpr Duration kPassRetryDelay = 5s;
// How long a job waits for enough nodes to come back.
constexpr Duration kClusterFitTimeout = 2min;
constexpr Duration kClusterFitPollInterval = 20ms;
// A job ends without the deletes that make no progress for this long, such as those on a dead node.
constexpr Duration kReclaimStallTimeout = 30s;
// Suffices for the reclaimer to list every tombstone, if the nodes that are down are not awaited.
constexpr Duration kMinReclaimStallTimeout = 3s;
constexpr Duration kReclaimPollInterval = 20ms;
constexpr Duration kReclaimIdleTimeout = 500ms;

constexpr Duration kProgressInterval = 1s;
// A job counts as stalled once its counters are this old, or have not grown for this long.
constexpr Duration kMaxCounterAge = 4s;
constexpr Duration kMaxCommitInterval = 30s;
// Spaces out the writes of a record with a long stripe list.
constexpr double kPersistBytesPerSecond = 100e3;
constexpr size_t kReportedBottleneckCount = 5;

bool IsTransient(const SkipSummary& summary) { return IsTransientSkipReason(summary.reason); }

// Replaces the entry of `summaries` for the reason of `minimum` if it has fewer blocks.
void RaiseSkipSummary(const SkipSummary& minimum, std::vector<SkipSummary>& summaries) {
  const auto summary = std::ranges::find(summaries, minimum.reason, &SkipSummary::reason);
  if (summary == summaries.end()) {
    summaries.push_back(minimum);
  } else if (summary->block_count < minimum.block_count) {
    *summary = minimum;
  }
}

// Returns the links that the batch needs longest. Near its end those may be idle, so the uplink
// that is nearest to its cap is added.
std::vector<LinkId> ListCurrentBottlenecks(const BatchEngine& engine) {
  std::vector<LinkId> links = engine.GetBottleneckLinks(kReportedBottleneckCount);
  const auto get_cap_use = [&](LinkId link) {
    const LinkUsage usage = engine.GetLinkUsage(link);
    return usage.granted_rate / usage.cap;
  };
  if (links.empty()) return links;
  LinkId fullest = *std::ranges::max_element(links, {}, get_cap_use);
  if (get_cap_use(fullest) >= kMinBottleneckCapUse) return links;
  for (RackId rack = 0; rack < engine.topology().rack_count(); ++rack) {
    fullest = std::ranges::max({fullest, GetUplinkOut(rack), GetUplinkIn(rack)}, {}, get_cap_use);
  }
  if (std::ranges::count(links, fullest) == 0) links.back() = fullest;
  return links;
}

}  // namespace

ArchiveJob::ArchiveJob(LeaderServices& services, JobId id, proto::JobRecord record,
                       proto::JobCounters root_counters)
    : services_(services),
      id_(id),
      record_(std::move(record)),
      selection_(record_.selection()),
      counters_(SumJobCounters(record_, std::move(root_counters))) {
  while (std::cmp_less(record_.other_groups_size() + 1, services_.groups.group_count())) {
    record_.add_other_groups();
  }
  record_.mutable_selection()->clear_stripes();
  for (const proto::SkippedBlocks& stored : record_.skipped()) {
    skipped_.push_back({.reason = stored.reason(),
                        .detail = stored.detail(),
                        .block_count = stored.blocks(),
                        .bytes = stored.bytes()});
  }
  // A job that was never stored has no profile.
  const auto gap_stage = record_.has_profile() || record_.selected_blocks() > 0
                             ? proto::STAGE_FAILOVER
                             : proto::STAGE_PLANNING;
  proto::JobProfile profile = std::move(*record_.mutable_profile());
  record_.clear_profile();
  if (has_ended()) {
    final_profile_ = std::move(profile);
    has_ended_.Set();
    return;
  }
  const TimePoint now = Clock::now();
  const std::chrono::milliseconds age(GetUnixMilliseconds() - record_.started_ms());
  recorder_ = std::make_shared<JobRecorder>(std::move(profile), now - age, now, gap_stage);
}

Task<void> ArchiveJob::Run() {
  if (has_ended()) co_return;
  Event has_monitor_ended;
  Spawn(services_.executor, [&]() -> Task<void> {
    std::vector<Task<void>> monitors;
    monitors.push_back(MonitorProgress());
    monitors.push_back(MonitorDeadline());
    co_await WhenAll(std::move(monitors));
    has_monitor_ended.Set();
  });
  services_.reclaimer.SetSpareDeleteObserver([this](NodeId node) {
    recorder_->RecordDelete(services_.directory.topology().rack_of(node), Clock::now());
  });
  const absl::Status outcome = co_await ArchiveSelection();
  recorder_->SetStage(proto::STAGE_RECLAIM, Clock::now());
  SetPhase(proto::JOB_STATE_RECLAIMING);
  services_.reclaimer.SetFlushing(true);
  co_await services_.attempts.ClearPool();
  co_await WaitForReclaim();
  services_.reclaimer.SetFlushing(false);
  services_.reclaimer.SetSpareDeleteObserver(nullptr);
  End(outcome);
  co_await has_monitor_ended.Wait();
  if (const absl::Status status = co_await Persist(); !status.ok()) {
    spdlog::error("Storing the job's final state failed: {}", status.ToString());
  }
}

Task<absl::Status> ArchiveJob::Persist() {
  const Semaphore::Permit lock = co_await persist_lock_.Acquire();
  proto::JobRecord record = GetCurrentRecord();
  *record.mutable_profile() = recorder_ ? recorder_->GetProfile(Clock::now()) : final_profile_;
  // Only the next leader of an unfinished job needs the stripe list.
  if (!has_ended()) *record.mutable_selection() = selection_;
  proto::PutJobRequest request;
  request.set_epoch(services_.directory.epoch());
  request.set_job_id(id_.ToBytes());
  request.set_description(record.SerializeAsString());
  co_return (co_await CallUntilAnswered(services_.meta, std::move(request))).status();
}

Task<absl::Status> ArchiveJob::ApplyAction(proto::ControlJobRequest::Action action) {
  CO_ASSIGN_OR_RETURN(const proto::JobState state, GetStateAfter(action, record_.state(), phase_));
  record_.set_state(state);
  spdlog::info("Job state set: job_id={} state={}", id_.ToHex(), GetJobStateName(state));
  if (run_) run_->SetPaused(state == proto::JOB_STATE_PAUSED);
  if (state == proto::JOB_STATE_CANCELLED) {
    if (record_.finished_ms() == 0) record_.set_finished_ms(GetUnixMilliseconds());
    Stop();
  }
  co_return co_await Persist();
}

Task<void> ArchiveJob::WaitUntilEnded(TimePoint deadline) {
  co_await has_ended_.WaitUntil(deadline);
}

proto::JobStatus ArchiveJob::GetStatus() const {
  proto::JobStatus status = MakeJobStatus(GetCurrentRecord(), counters_, GetUnixMilliseconds());
  if (!has_ended()) AddProgressFields(status);
  for (const proto::LinkProfile* link : ListBusiestLinks(final_profile_)) {
    if (std::cmp_equal(status.bottleneck_links_size(), kReportedBottleneckCount)) break;
    status.add_bottleneck_links(link->name());
  }
  return status;
}

proto::JobProfile ArchiveJob::GetProfile() const {
  return recorder_ ? recorder_->GetLiveProfile(Clock::now()) : final_profile_;
}

Task<absl::Status> ArchiveJob::ArchiveSelection() {
  SetPhase(proto::JOB_STATE_SELECTING);
  StopIfWindowEnded();
  if (selection_.stripes().empty() && !is_stopping_.is_set()) {
    co_await DropColdHotReplicas(services_, record_);
  }
  for (int pass_count = 0; !is_stopping_.is_set();) {
    CO_ASSIGN_OR_RETURN(const bool may_archive_more, co_await RunPass());
    // The job outlasts any outage of a group: the next pass waits for it.
    if (std::ranges::count(skipped_, kGroupDownReason, &SkipSummary::reason) == 0) ++pass_count;
    if (!may_archive_more || pass_count == kMaxPassCount || is_stopping_.is_set()) break;
    if (std::ranges::none_of(skipped_, IsTransient)) continue;
    recorder_->SetStage(proto::STAGE_NODES, Clock::now());
    if (co_await is_stopping_.WaitFor(kPassRetryDelay)) break;
    recorder_->SetStage(proto::STAGE_PLANNING, Clock::now());
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<bool>> ArchiveJob::RunPass() {
  co_await RefreshCounters();
  ResetPassCounts();
  std::vector<uint64_t> last_write_sequences = {record_.last_write_sequence()};
  for (const auto& group : record_.other_groups()) {
    last_write_sequences.push_back(group.last_write_sequence());
  }
  SelectionLoader loader(services_.group_monitor,
                         {.selection = selection_,
                          .started_ms = record_.started_ms(),
                          .stop_token = selection_stop_source_.get_token()},
                         last_write_sequences);
  PreparedRun next;
  size_t segment_blocks = GetFirstSegmentBlockCount();
  co_await PrepareRun(loader, segment_blocks, next);
  const bool has_several_segments = !loader.is_finished();
  while (!is_stopping_.is_set()) {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<BatchRun> run, std::move(next.run));
    const bool is_last = loader.is_finished();
    if (!is_last) {
      next.is_ready.Reset();
      segment_blocks = std::min(kSegmentGrowthFactor * segment_blocks, kMaxSegmentBlocks);
      Spawn(services_.executor, PrepareRun(loader, segment_blocks, next));
    }
    if (run) co_await ExecuteRun(std::move(run));
    if (is_last) break;
    // The links are idle, so the next segment starts with what has been listed.
    loader.SetMinBlockCount(GetFirstSegmentBlockCount());
    co_await next.is_ready.Wait();
  }
  previously_skipped_.clear();
  // The remainders of several segments may add up to further stripes.
  co_return has_several_segments || std::ranges::any_of(skipped_, IsTransient);
}

size_t ArchiveJob::GetFirstSegmentBlockCount() const {
  return kFirstSegmentBlocks *
         std::min<size_t>(services_.groups.group_count(), kMaxFirstSegmentGroupCount);
}

void ArchiveJob::ResetPassCounts() {
  pass_selected_blocks_ = counters_.stripe_count() * kStripeBlockCount;
  pass_selected_bytes_ = counters_.archived_bytes();
  previously_skipped_ = skipped_;
  // The pass lists all other skipped blocks again.
  std::erase_if(skipped_, [](const SkipSummary& summary) { return summary.reason != "deleted"; });
  for (const SkipSummary& summary : skipped_) {
    pass_selected_blocks_ += summary.block_count;
    pass_selected_bytes_ += summary.bytes;
  }
}

Task<void> ArchiveJob::PrepareRun(SelectionLoader& loader, size_t min_block_count,
                                  PreparedRun& prepared) {
  const auto prepare = [&]() -> Task<absl::StatusOr<std::unique_ptr<BatchRun>>> {
    CO_ASSIGN_OR_RETURN(Segment segment, co_await loader.LoadSegment(min_block_count));
    record_.set_last_write_sequence(loader.GetLastWriteSequence(kRootGroup));
    for (GroupId group = 1; group < services_.groups.group_count(); ++group) {
      record_.mutable_other_groups(static_cast<int>(group - 1))
          ->set_last_write_sequence(loader.GetLastWriteSequence(group));
    }
    pass_selected_blocks_ += segment.selected_blocks;
    pass_selected_bytes_ += segment.selected_bytes;
    record_.set_selected_blocks(std::max(record_.selected_blocks(), pass_selected_blocks_));
    record_.set_selected_bytes(std::max(record_.selected_bytes(), pass_selected_bytes_));
    for (const SkipSummary& summary : segment.skipped) AddSkipSummary(summary, skipped_);
    if (segment.blocks.empty()) co_return nullptr;
    // An earlier segment may be running.
    if (!run_) recorder_->SetStage(proto::STAGE_NODES, Clock::now());
    CO_RETURN_IF_ERROR(co_await WaitUntilClusterFits());
    if (!run_) recorder_->SetStage(proto::STAGE_PLANNING, Clock::now());
    if (is_stopping_.is_set()) co_return nullptr;
    std::optional<Duration> window;
    if (record_.deadline_ms() != 0) {
      window = std::chrono::milliseconds(record_.deadline_ms() - GetUnixMilliseconds());
    }
    if (recorder_->mutable_profile().bound().bytes() < record_.selected_bytes()) {
      co_await EstimateSegment(services_, selection_, segment, window, recorder_,
                               forecast_stop_source_.get_token());
    }
    co_return co_await BatchRun::Create(services_, id_, selection_, std::move(segment), window);
  };
  prepared.run = co_await prepare();
  prepared.is_ready.Set();
}

Task<absl::Status> ArchiveJob::WaitUntilClusterFits() {
  const NodeDirectory& directory = services_.directory;
  const int max_pieces_per_rack = services_.config.max_pieces_per_rack;
  const TimePoint deadline = Clock::now() + kClusterFitTimeout;
  do {
    if (!directory.is_settled()) continue;
    const absl::Status fit = CheckClusterFitsStripe(directory.topology(), max_pieces_per_rack);
    stall_cause_ = std::string(fit.message());
    if (fit.ok() || Clock::now() >= deadline) co_return fit;
    Topology recovered = directory.topology();
    for (NodeId node = 0; node < recovered.node_count(); ++node) {
      recovered.SetNodeState(node, {.draining = recovered.node_state(node).draining});
    }
    if (!CheckClusterFitsStripe(recovered, max_pieces_per_rack).ok()) co_return fit;
  } while (!co_await is_stopping_.WaitFor(kClusterFitPollInterval));
  co_return absl::OkStatus();
}

Task<void> ArchiveJob::ExecuteRun(std::unique_ptr<BatchRun> run) {
  StopIfWindowEnded();
  if (is_stopping_.is_set()) co_return;
  spdlog::info("Archiving: job_id={} block_count={}", id_.ToHex(),
               run->segment().table.block_count());
  run_ = std::move(run);
  // These blocks may now be archived.
  std::erase_if(previously_skipped_, [](const SkipSummary& summary) {
    return IsTransient(summary) || summary.reason == GetSkipReasonName(SkipReason::kRemainder);
  });
  SetPhase(proto::JOB_STATE_RUNNING);
  run_->SetPaused(record_.state() == proto::JOB_STATE_PAUSED);
  co_await run_->Run(*recorder_);
  recorder_->SetStage(proto::STAGE_PLANNING, Clock::now());

  const BatchProgress progress = run_->engine().GetProgress();
  if (!progress.skipped.empty()) co_await run_->LogSkippedBlocks();
  AddAttemptCounts(progress, record_);
  for (const SkipSummary& summary : progress.skipped) AddSkipSummary(summary, skipped_);
  run_.reset();
}

Task<void> ArchiveJob::WaitForReclaim() {
  uint64_t previous_count = 0;
  TimePoint last_progress_at = Clock::now();
  while (true) {
    co_await services_.reclaimer.WaitUntilIdle(Clock::now() + kReclaimIdleTimeout);
    const bool are_counters_current = co_await RefreshCounters();
    const uint64_t count = counters_.unreclaimed_copy_count();
    if ((count == 0 && are_counters_current) || has_ended()) co_return;
    const bool are_only_lost_nodes_awaited =
        are_counters_current && services_.reclaimer.queued_copy_count() == 0 &&
        services_.directory.GetShortestOutage() >= kReclaimStallTimeout;
    const Duration timeout =
        are_only_lost_nodes_awaited ? kMinReclaimStallTimeout : kReclaimStallTimeout;
    if (std::exchange(previous_count, count) != count) {
      last_progress_at = Clock::now();
    } else if (Clock::now() >= last_progress_at + timeout) {
      spdlog::warn("Spare replicas wait for unavailable nodes: job_id={} copy_count={}",
                   id_.ToHex(), count);
      co_return;
    }
    co_await Sleep(kReclaimPollInterval);
  }
}

Task<void> ArchiveJob::MonitorProgress() {
  const auto selection_bytes = static_cast<double>(selection_.ByteSizeLong());
  const Duration persist_interval = FromSeconds(selection_bytes / kPersistBytesPerSecond);
  TimePoint next_persist_at;
  while (!co_await has_ended_.WaitFor(kProgressInterval)) {
    co_await RefreshCounters();
    UpdateMeter();
    if (Clock::now() < next_persist_at) continue;
    next_persist_at = Clock::now() + persist_interval;
    if (const absl::Status status = co_await Persist(); !status.ok()) {
      spdlog::error("Storing the job's progress failed: {}", status.ToString());
    }
  }
}

Task<void> ArchiveJob::MonitorDeadline() {
  while (record_.deadline_ms() != 0 && !is_stopping_.is_set()) {
    const Duration remaining_time =
        std::chrono::milliseconds(record_.deadline_ms() - GetUnixMilliseconds());
    // The wall clock may be stepped meanwhile.
    if (co_await has_ended_.WaitFor(std::min(remaining_time, kProgressInterval))) co_return;
    StopIfWindowEnded();
  }
}

void ArchiveJob::StopIfWindowEnded() {
  if (record_.deadline_ms() != 0 && GetUnixMilliseconds() >= record_.deadline_ms()) Stop();
}

void ArchiveJob::UpdateMeter() {
  // The rate before a pause or at other caps says nothing about the rest of the job.
  const Topology& topology = services_.directory.topology();
  const double total_cap =
      topology.total_cap(LinkKind::kUplinkOut) + topology.total_cap(LinkKind::kNodeOut);
  if (std::exchange(metered_total_cap_, total_cap) != total_cap ||
      record_.state() != proto::JOB_STATE_RUNNING) {
    meter_ = {};
  }
  meter_.AddSample(Clock::now(), counters_.archived_bytes());
}

bool ArchiveJob::AreCountersStale() const { return Clock::now() - counters_time_ > kMaxCounterAge; }

std::string ArchiveJob::GetStallCause(const std::string& admission_cause) const {
  if (AreCountersStale()) {
    return "the metadata service has not answered for " +
           FormatDuration(Clock::now() - counters_time_);
  }
  if (services_.directory.is_policy_suspended()) {
    return "the shares are unconfirmed after a recovery; run `stripeline metadata confirm`";
  }
  for (GroupId group = 0; group < services_.groups.group_count() && !run_; ++group) {
    if (services_.group_monitor.IsDown(group)) {
      return std::string(GroupMonitor::MakeDownError(group).message());
    }
  }
  const Duration idle_time = meter_.GetIdleTime();
  if (!admission_cause.empty() || idle_time < kMaxCommitInterval) return admission_cause;
  return "no stripe was committed for " + FormatDuration(idle_time);
}

Task<bool> ArchiveJob::RefreshCounters() {
  // In turn with other calls, so that an older answer never replaces a newer one.
  const Semaphore::Permit lock = co_await refresh_lock_.Acquire();
  proto::ListJobsRequest request;
  request.set_job_id(id_.ToBytes());
  std::vector<Task<absl::StatusOr<proto::ListJobsResponse>>> calls;
  calls.reserve(services_.groups.group_count());
  for (GroupId group = 0; group < services_.groups.group_count(); ++group) {
    calls.push_back(services_.group_monitor.Call(group, request));
  }
  const auto responses = co_await WhenAll(std::move(calls));
  const auto has_job = [](const auto& response) {
    return response.ok() && response->jobs_size() == 1;
  };
  for (size_t group = 1; group < responses.size(); ++group) {
    if (!has_job(responses[group])) continue;
    *record_.mutable_other_groups(static_cast<int>(group - 1))->mutable_counters() =
        responses[group]->jobs(0).counters();
  }
  if (has_job(responses[kRootGroup])) {
    counters_ = SumJobCounters(record_, responses[kRootGroup]->jobs(0).counters());
  }
  counters_time_ = Clock::now();
  co_return std::ranges::none_of(
      responses, [](const auto& response) { return absl::IsUnavailable(response.status()); });
}

void ArchiveJob::SetPhase(proto::JobState phase) {
  phase_ = phase;
  if (!has_ended() && record_.state() != proto::JOB_STATE_PAUSED) record_.set_state(phase);
}

void ArchiveJob::Stop() {
  is_stopping_.Set();
  selection_stop_source_.request_stop();
  if (run_) run_->Stop();
}

void ArchiveJob::End(const absl::Status& outcome) {
  if (!has_ended()) {
    record_.set_state(outcome.ok() ? proto::JOB_STATE_DONE : proto::JOB_STATE_FAILED);
    record_.set_error(std::string(outcome.message()));
    record_.set_finished_ms(GetUnixMilliseconds());
  }
  if (const auto rest =
          ExplainRemainingBlocks(record_, counters_, skipped_, is_stopping_.is_set())) {
    AddSkipSummary(*rest, skipped_);
  }
  SetSkippedBlocks(skipped_, *record_.mutable_skipped());
  forecast_stop_source_.request_stop();
  final_profile_ = std::exchange(recorder_, nullptr)->GetProfile(Clock::now());
  spdlog::info("Job ended: job_id={} state={} archived_bytes={} error={}", id_.ToHex(),
               GetJobStateName(record_.state()), counters_.archived_bytes(), record_.error());
  has_ended_.Set();
}

proto::JobRecord ArchiveJob::GetCurrentRecord() const {
  proto::JobRecord record = record_;
  if (has_ended_.is_set()) return record;
  std::vector<SkipSummary> skipped = skipped_;
  if (run_) {
    const BatchProgress progress = run_->engine().GetProgress();
    AddAttemptCounts(progress, record);
    for (const SkipSummary& summary : progress.skipped) AddSkipSummary(summary, skipped);
  }
  for (const SkipSummary& summary : previously_skipped_) RaiseSkipSummary(summary, skipped);
  SetSkippedBlocks(skipped, *record.mutable_skipped());
  return record;
}

void ArchiveJob::AddProgressFields(proto::JobStatus& status) const {
  status.set_stall_cause(GetStallCause(stall_cause_));
  if (AreCountersStale()) return;
  status.set_rate_bytes_s(meter_.GetRate());
  if (!run_) return;
  const BatchEngine& engine = run_->engine();
  const BatchProgress progress = engine.GetProgress();
  status.set_stripes_in_flight(progress.stripes_in_flight);
  status.set_stall_cause(GetStallCause(progress.stall_cause));
  for (const LinkId link : ListCurrentBottlenecks(engine)) {
    status.add_bottleneck_links(engine.topology().GetLinkName(link));
    const LinkUsage usage = engine.GetLinkUsage(link);
    status.add_bottleneck_cap_uses(usage.granted_rate / usage.cap);
  }
  if (record_.state() == proto::JOB_STATE_PAUSED || !status.stall_cause().empty()) return;
  if (progress.remaining_time && progress.remaining_bytes > 0) {
    // Later segments are assumed to go at the pace of this one.
    const uint64_t remaining_bytes =
        std::max(progress.remaining_bytes, GetUnaccountedBytes(status.record(), counters_));
    const double factor =
        static_cast<double>(remaining_bytes) / static_cast<double>(progress.remaining_bytes);
    const bool has_later_segments =
        run_->segment().table.block_count() >= GetFirstSegmentBlockCount();
    const Duration link_time =
        FromSeconds(ToSeconds(*progress.remaining_time) * (has_later_segments ? factor : 1));
    status.set_eta_s(ToSeconds(meter_.EstimateRemainingTime(remaining_bytes, link_time)));
  }
}

}  // namespace stripeline
