#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "archiver/archive_job.h"
#include "archiver/backlog_archiver.h"
#include "archiver/leader_services.h"
#include "archiver/nightly_window.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// Starts, recovers and controls jobs. One job runs at a time, because a job's engine accounts for
// the whole cap of every link.
//
// Used from one event loop. It lives as long as the leadership.
class JobManager {
 public:
  JobManager(LeaderServices& services, BacklogArchiver& backlog,
             std::optional<NightlySchedule> nightly);

  // Continues the job that an earlier leader left unfinished, and starts the nightly timer. Call it
  // before any other method.
  Task<absl::Status> Recover();

  // The handlers of proto/archiver.proto. The leader adds the fields that are not about the job.
  Task<absl::StatusOr<proto::JobStatus>> StartJob(proto::StartJobRequest request);
  Task<absl::StatusOr<proto::JobStatus>> GetJobStatus(proto::GetJobStatusRequest request);
  Task<absl::StatusOr<proto::JobStatus>> ControlJob(proto::ControlJobRequest request);

  // Null if there has never been a job.
  const ArchiveJob* latest_job() const { return latest_job_.get(); }
  // That of the latest job or of the backlog. Null unless stripes are being archived.
  const BatchRun* GetCurrentRun() const;
  const std::optional<NightlySchedule>& nightly() const { return nightly_; }

 private:
  // Returns the job if it exists, and otherwise creates and starts it.
  Task<absl::StatusOr<std::shared_ptr<ArchiveJob>>> CreateJob(JobId id,
                                                              proto::ArchiveSelection selection,
                                                              int64_t deadline_ms);
  // An empty `job_id` selects the latest job. Returns NotFound if there is no such job.
  Task<absl::StatusOr<std::shared_ptr<ArchiveJob>>> FindJob(std::string job_id);
  absl::StatusOr<std::shared_ptr<ArchiveJob>> RestoreJob(const proto::StoredJob& stored);
  void LaunchJob(std::shared_ptr<ArchiveJob> job);
  Task<void> DeleteOldJobs();
  // Returns whether the job of the window or day that begins at `start` exists.
  Task<bool> StartScheduledJob(absl::Time start, proto::ArchiveSelection selection,
                               int64_t deadline_ms);
  Task<void> RunNightlyTimer(NightlySchedule schedule);
  // Without a window, one job a day applies the buckets' transition rules, if there are any.
  Task<void> RunDailyTimer();

  LeaderServices& services_;
  BacklogArchiver& backlog_;
  std::optional<NightlySchedule> nightly_;
  std::shared_ptr<ArchiveJob> latest_job_;
  Event is_idle_;  // No job's Run is pending.
  Semaphore creation_lock_{1};
};

}  // namespace stripeline
