#include "archiver/job_manager.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "archiver/meta_retry.h"
#include "archiver/transition_summary.h"
#include "client/meta_listings.h"

namespace stripeline {
namespace {

constexpr int kRetainedJobCount = 100;
constexpr Duration kMaxStatusWait = 2s;
constexpr Duration kNightlyCheckInterval = 1s;
// Makes the wait for a first transition rule cost the same with any number of buckets.
constexpr Duration kPollDelayPerBucket = 10ms;

// The part of a group that is down is limited by the job's start time instead.
Task<absl::Status> SetLastWriteSequences(GroupMonitor& monitor, proto::JobRecord& record) {
  std::vector<Task<absl::StatusOr<uint64_t>>> calls;
  calls.reserve(monitor.group_count());
  for (GroupId group = 0; group < monitor.group_count(); ++group) {
    calls.push_back(monitor.Await(group, FetchLastWriteSequence(monitor.groups().group(group))));
  }
  const auto sequences = co_await WhenAll(std::move(calls));
  CO_RETURN_IF_ERROR(sequences[kRootGroup].status());
  record.set_last_write_sequence(*sequences[kRootGroup]);
  for (const auto& sequence : std::span(sequences).subspan(1)) {
    record.add_other_groups()->set_last_write_sequence(sequence.value_or(0));
  }
  co_return absl::OkStatus();
}

// An empty job would only be in the operator's way.
Task<bool> MayHaveOldBlocks(MetaGroups& groups, int64_t written_before_unix_ms) {
  proto::SelectColdBlocksRequest request;
  request.set_written_before_unix_ms(written_before_unix_ms);
  request.set_limit(kStripeBlockCount);
  co_return std::ranges::any_of(co_await groups.CallAll(request), [](const auto& page) {
    return !page.ok() || !page->blocks().empty();
  });
}

}  // namespace

JobManager::JobManager(LeaderServices& services, BacklogArchiver& backlog,
                       std::optional<NightlySchedule> nightly)
    : services_(services), backlog_(backlog), nightly_(std::move(nightly)) {
  is_idle_.Set();
}

Task<absl::Status> JobManager::Recover() {
  absl::StatusOr<proto::ListJobsResponse> stored;
  do {
    stored = co_await FetchJobs(services_.meta);
  } while (IsRetryable(stored.status()));
  CO_RETURN_IF_ERROR(stored.status());
  // A job is created only after the previous one has ended, so at most one is unfinished.
  for (const proto::StoredJob& entry : stored->jobs()) {
    CO_ASSIGN_OR_RETURN(std::shared_ptr<ArchiveJob> job, RestoreJob(entry));
    // Version 0.2.0 kept the stripe lists of ended jobs.
    if (job->has_ended() && job->has_stripe_list()) CO_RETURN_IF_ERROR(co_await job->Persist());
    if (!latest_job_ || latest_job_->has_ended() || !job->has_ended()) latest_job_ = std::move(job);
  }
  if (latest_job_ && !latest_job_->has_ended()) {
    spdlog::info("Continuing a job: job_id={}", latest_job_->id().ToHex());
    LaunchJob(latest_job_);
  }
  Spawn(services_.executor, backlog_.RunForever());
  Spawn(services_.executor, nightly_ ? RunNightlyTimer(*nightly_) : RunDailyTimer());
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::JobStatus>> JobManager::StartJob(proto::StartJobRequest request) {
  CO_ASSIGN_OR_RETURN(const JobId id, JobId::FromBytes(request.job_id()));
  CO_ASSIGN_OR_RETURN(const auto job, co_await CreateJob(id, request.selection(), 0));
  co_return job->GetStatus();
}

Task<absl::StatusOr<proto::JobStatus>> JobManager::GetJobStatus(
    proto::GetJobStatusRequest request) {
  if (request.job_id().empty() && !latest_job_) co_return proto::JobStatus();
  CO_ASSIGN_OR_RETURN(const auto job, co_await FindJob(request.job_id()));
  const Duration wait =
      std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxStatusWait);
  co_await job->WaitUntilEnded(Clock::now() + wait);
  proto::JobStatus status = job->GetStatus();
  if (request.with_profile()) *status.mutable_record()->mutable_profile() = job->GetProfile();
  co_return status;
}

Task<absl::StatusOr<proto::JobStatus>> JobManager::ControlJob(proto::ControlJobRequest request) {
  CO_ASSIGN_OR_RETURN(const auto job, co_await FindJob(request.job_id()));
  CO_RETURN_IF_ERROR(co_await job->ApplyAction(request.action()));
  if (job->has_ended()) co_await job->WaitUntilEnded(Clock::now() + kMaxStatusWait);
  co_return job->GetStatus();
}

const BatchRun* JobManager::GetCurrentRun() const {
  const BatchRun* run = latest_job_ ? latest_job_->current_run() : nullptr;
  return run != nullptr ? run : backlog_.current_run();
}

Task<absl::StatusOr<std::shared_ptr<ArchiveJob>>> JobManager::CreateJob(
    JobId id, proto::ArchiveSelection selection, int64_t deadline_ms) {
  proto::JobRecord record;
  CO_ASSIGN_OR_RETURN(*record.mutable_selection(),
                      NormalizeSelection(std::move(selection), services_.config));
  const Semaphore::Permit lock = co_await creation_lock_.Acquire();
  if (auto existing = co_await FindJob(id.ToBytes()); !absl::IsNotFound(existing.status())) {
    co_return existing;
  }
  if (latest_job_ && !latest_job_->has_ended()) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "another job is unfinished: job_id=%s; wait for it, or run `stripeline archive cancel`",
        latest_job_->id().ToHex()));
  }
  co_await is_idle_.Wait();

  CO_RETURN_IF_ERROR(co_await SetLastWriteSequences(services_.group_monitor, record));
  record.set_job_id(id.ToBytes());
  record.set_state(proto::JOB_STATE_SELECTING);
  record.set_started_ms(GetUnixMilliseconds());
  record.set_deadline_ms(deadline_ms);
  auto job = std::make_shared<ArchiveJob>(services_, id, std::move(record), proto::JobCounters());
  CO_RETURN_IF_ERROR(co_await job->Persist());
  spdlog::info("Job started: job_id={}", id.ToHex());
  LaunchJob(job);
  co_return job;
}

Task<absl::StatusOr<std::shared_ptr<ArchiveJob>>> JobManager::FindJob(std::string job_id) {
  if (latest_job_ && (job_id.empty() || job_id == latest_job_->id().ToBytes())) {
    co_return latest_job_;
  }
  if (job_id.empty()) co_return absl::NotFoundError("there is no job");
  proto::ListJobsRequest request;
  request.set_job_id(job_id);
  CO_ASSIGN_OR_RETURN(const auto stored, co_await services_.meta.Call(std::move(request)));
  if (stored.jobs().empty()) {
    co_return absl::NotFoundError("no such job: job_id=" + EncodeHex(job_id));
  }
  co_return RestoreJob(stored.jobs(0));
}

absl::StatusOr<std::shared_ptr<ArchiveJob>> JobManager::RestoreJob(const proto::StoredJob& stored) {
  ASSIGN_OR_RETURN(const JobId id, JobId::FromBytes(stored.job_id()));
  ASSIGN_OR_RETURN(proto::JobRecord record, ParseJobRecord(stored));
  return std::make_shared<ArchiveJob>(services_, id, std::move(record), stored.counters());
}

void JobManager::LaunchJob(std::shared_ptr<ArchiveJob> job) {
  latest_job_ = job;
  is_idle_.Reset();
  Spawn(services_.executor, [this, job = std::move(job)]() -> Task<void> {
    Semaphore::Permit suspension = co_await backlog_.Suspend();
    co_await job->Run();
    suspension.Release();
    is_idle_.Set();
    co_await DeleteOldJobs();
  });
}

Task<void> JobManager::DeleteOldJobs() {
  const auto stored = co_await FetchJobs(services_.meta);
  absl::Status status = stored.status();
  for (int index = 0; status.ok() && index < stored->jobs_size() - kRetainedJobCount; ++index) {
    proto::DeleteJobRequest request;
    request.set_epoch(services_.directory.epoch());
    request.set_job_id(stored->jobs(index).job_id());
    status = (co_await services_.meta.Call(std::move(request))).status();
  }
  if (!status.ok()) spdlog::warn("Deleting old job records failed: {}", status.ToString());
}

Task<bool> JobManager::StartScheduledJob(absl::Time start, proto::ArchiveSelection selection,
                                         int64_t deadline_ms) {
  // An operator's job delays it.
  if (latest_job_ && !latest_job_->has_ended()) co_return false;
  const auto job = co_await CreateJob(GetNightlyJobId(start), std::move(selection), deadline_ms);
  if (!job.ok()) spdlog::warn("Starting the nightly job failed: {}", job.status().ToString());
  co_return job.ok();
}

Task<void> JobManager::RunNightlyTimer(NightlySchedule schedule) {
  for (absl::Time handled_start;; co_await Sleep(kNightlyCheckInterval)) {
    const absl::Time now = absl::FromUnixMillis(GetUnixMilliseconds());
    const TimeInterval window = schedule.FindWindow(now);
    if (now >= window.start && window.start != handled_start &&
        co_await StartScheduledJob(window.start, schedule.selection,
                                   absl::ToUnixMillis(window.end))) {
      handled_start = window.start;
    }
  }
}

Task<void> JobManager::RunDailyTimer() {
  const proto::ArchiveSelection selection = MakeLifecycleSelection();
  for (TimeInterval handled_day;; co_await Sleep(kNightlyCheckInterval)) {
    const int64_t now_ms = GetUnixMilliseconds();
    const absl::Time now = absl::FromUnixMillis(now_ms);
    if (now >= handled_day.start && now < handled_day.end) continue;
    const auto rules = co_await FetchTransitionSummary(services_.meta, now_ms);
    if (!rules.ok()) continue;
    if (rules->day_ms > 0) {
      const absl::Time start = absl::FromUnixMillis(now_ms - (now_ms % rules->day_ms));
      if (!co_await MayHaveOldBlocks(services_.groups, rules->written_before_unix_ms) ||
          co_await StartScheduledJob(start, selection, /*deadline_ms=*/0)) {
        handled_day = {.start = start, .end = start + absl::Milliseconds(rules->day_ms)};
      }
    }
    co_await Sleep(kPollDelayPerBucket * rules->bucket_count);
  }
}

}  // namespace stripeline
