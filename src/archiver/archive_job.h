#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "archival/job_state.h"
#include "archiver/batch_run.h"
#include "archiver/leader_services.h"
#include "archiver/selection.h"
#include "monitoring/job_recorder.h"
#include "monitoring/progress_meter.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// One job on the leader, from its start or its recovery until its spare replicas are deleted.
//
// The durable state is the JobRecord and the counters that each metadata group keeps. Archived
// blocks drop out of the selection, so a new leader continues by selecting again.
//
// Used from one event loop. It must outlive Run and every other pending call.
class ArchiveJob {
 public:
  ArchiveJob(LeaderServices& services, JobId id, proto::JobRecord record,
             proto::JobCounters root_counters);

  // Returns once the job has ended, its final state is durable and none of its flows is running.
  Task<void> Run();

  // Makes the record durable.
  Task<absl::Status> Persist();

  // Returns FailedPrecondition if the job has ended in another way than `action` asks for.
  Task<absl::Status> ApplyAction(proto::ControlJobRequest::Action action);

  // Returns when the job has ended, or at `deadline`.
  Task<void> WaitUntilEnded(TimePoint deadline);

  // Sets every field that concerns the job.
  proto::JobStatus GetStatus() const;
  // With the attempts in flight, so it takes time in proportion to them.
  proto::JobProfile GetProfile() const;

  JobId id() const { return id_; }
  bool has_stripe_list() const { return !selection_.stripes().empty(); }
  bool has_ended() const { return HasEnded(record_.state()); }
  // Null unless stripes are being archived, which they are not without the metadata service.
  const BatchRun* current_run() const { return AreCountersStale() ? nullptr : run_.get(); }

 private:
  struct PreparedRun {
    absl::StatusOr<std::unique_ptr<BatchRun>> run;
    Event is_ready;
  };

  Task<absl::Status> ArchiveSelection();
  // Returns whether another pass may archive more.
  Task<absl::StatusOr<bool>> RunPass();
  void ResetPassCounts();
  Task<void> PrepareRun(SelectionLoader& loader, size_t min_block_count, PreparedRun& prepared);
  Task<absl::Status> WaitUntilClusterFits();
  Task<void> ExecuteRun(std::unique_ptr<BatchRun> run);
  Task<void> WaitForReclaim();
  Task<void> MonitorProgress();
  // Does not wait for the metadata service, unlike MonitorProgress.
  Task<void> MonitorDeadline();
  void StopIfWindowEnded();
  void UpdateMeter();
  bool AreCountersStale() const;
  std::string GetStallCause(const std::string& admission_cause) const;
  // Returns false if a group is down, whose counters are then the last known ones.
  Task<bool> RefreshCounters();
  size_t GetFirstSegmentBlockCount() const;
  void SetPhase(proto::JobState phase);
  void Stop();
  void End(const absl::Status& outcome);
  // Returns the record with the progress of the current run.
  proto::JobRecord GetCurrentRecord() const;
  void AddProgressFields(proto::JobStatus& status) const;

  LeaderServices& services_;
  JobId id_;
  proto::JobRecord record_;  // Without the stripe list, the profile and the progress of `run_`.
  proto::ArchiveSelection selection_;
  proto::JobCounters counters_;  // Of all groups.
  TimePoint counters_time_ = Clock::now();
  proto::JobState phase_ = proto::JOB_STATE_SELECTING;  // The state unless paused or ended.
  std::unique_ptr<BatchRun> run_;
  // Of the current pass: what was archived before it plus what it has listed, and what its finished
  // runs have skipped.
  uint64_t pass_selected_blocks_ = 0;
  uint64_t pass_selected_bytes_ = 0;
  std::vector<SkipSummary> skipped_;
  // What the previous pass or leader skipped. Reported until this pass has examined its blocks.
  std::vector<SkipSummary> previously_skipped_;
  std::string stall_cause_;
  // Null once the job has ended. A forecast that is still running shares it.
  std::shared_ptr<JobRecorder> recorder_;
  std::stop_source forecast_stop_source_;
  std::stop_source selection_stop_source_;
  proto::JobProfile final_profile_;
  ProgressMeter meter_;
  double metered_total_cap_ = 0;
  Semaphore persist_lock_{1};
  Semaphore refresh_lock_{1};
  Event is_stopping_;
  Event has_ended_;
};

}  // namespace stripeline
