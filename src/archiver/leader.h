#pragma once

#include <optional>

#include "archiver/attempt_store.h"
#include "archiver/configured_shares.h"
#include "archiver/forecast_service.h"
#include "archiver/job_manager.h"
#include "archiver/leader_services.h"
#include "archiver/lease_service.h"
#include "archiver/reclaimer.h"
#include "client/cluster_view.h"
#include "dispatch/plan_runner.h"
#include "monitoring/read_latency.h"
#include "monitoring/redundancy_monitor.h"
#include "monitoring/space_monitor.h"
#include "monitoring/status_snapshot.h"
#include "net/role.h"

namespace stripeline {

// Everything that runs only while this archiver leads. It is never destroyed: a deposed leader
// restarts its process, which takes the same path as recovery from a crash.
class Leader {
 public:
  // All references must outlive the process's event loop.
  Leader(RoleContext& context, MetaGroups& groups, ClusterViewWatcher& watcher,
         const LeadershipStatus& leadership, std::optional<NightlySchedule> nightly);

  // Starts the background work and continues any unfinished job.
  Task<absl::Status> Start();
  bool is_started() const { return is_started_; }

  // The handlers of proto/archiver.proto.
  Task<absl::StatusOr<proto::StartJobResponse>> StartJob(proto::StartJobRequest request);
  Task<absl::StatusOr<proto::GetJobStatusResponse>> GetJobStatus(
      proto::GetJobStatusRequest request);
  Task<absl::StatusOr<proto::ControlJobResponse>> ControlJob(proto::ControlJobRequest request);
  Task<absl::StatusOr<proto::SetShareResponse>> SetShare(proto::SetShareRequest request);
  Task<absl::StatusOr<proto::PlanJobResponse>> PlanJob(proto::PlanJobRequest request);
  Task<absl::StatusOr<proto::RedundancyReport>> GetRedundancy(proto::GetRedundancyRequest request);

  // For metrics and the status page.
  StatusSnapshot GetSnapshot() const;
  proto::JobProfile GetLatestJobProfile() const {
    return jobs_.latest_job() != nullptr ? jobs_.latest_job()->GetProfile() : proto::JobProfile();
  }

 private:
  // Applies the lower shares of `change` at once. If it returns OK, call StorePendingShare.
  absl::Status BeginShareChange(ShareChange change);
  Task<absl::Status> StorePendingShare();
  // Carries out the requests that have reached the lease port.
  void ApplyAnnouncedShares();
  // Switches between the shares of the day and of the night.
  void ApplyScheduledShares();
  // `lease_limit` was created before the directory's shares changed from those of `before`.
  void LimitLeasesIfLower(const Topology& before, LeaseLimitHandle lease_limit);
  // As granted.
  double GetArchivalRate(LinkId link) const;
  void RefreshDirectory();
  Task<void> RunDirectoryRefresh();

  void AddLeaderFields(proto::JobStatus& status) const;
  // Returns `status`, completed with the leader's own fields, as a `Response`.
  template <typename Response>
  absl::StatusOr<Response> WrapStatus(absl::StatusOr<proto::JobStatus> status) const;

  RoleContext& context_;
  MetaGroups& groups_;
  MetaClient& meta_ = groups_.root();
  ClusterViewWatcher& watcher_;
  const ShareSchedule share_schedule_;
  const ConfiguredShares& shares_ = share_schedule_.day;  // Only the link shares differ at night.
  ArchiverLocation location_;
  std::shared_ptr<NodeLeases> node_leases_;
  NodeDirectory directory_;
  ControlChannel archival_channel_;
  ControlChannel repair_channel_;
  PlanRunner repair_runner_;
  GroupMonitor group_monitor_{context_.executor, groups_};
  Reclaimer reclaimer_;
  AttemptStore attempts_;
  BlockingPool planning_pool_;
  BlockingPool forecast_pool_;
  LeaderServices services_;
  BacklogArchiver backlog_{services_, watcher_};
  JobManager jobs_;
  ReadLatencyMonitor read_latency_;
  SpaceMonitor space_{groups_, watcher_};
  RebalanceProgress rebalancing_;
  // Both exist once the leader has started.
  std::optional<DamageMonitor> damage_;
  std::optional<RedundancyMonitor> redundancy_;
  Semaphore share_lock_{1};
  ForecastService forecasts_{services_};
  bool is_started_ = false;
};

}  // namespace stripeline
