#include "archiver/archiver.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <string>
#include <utility>

#include "archiver/configured_shares.h"
#include "archiver/isolation_detector.h"
#include "archiver/leader.h"
#include "archiver/process_restart.h"
#include "client/cluster_view.h"
#include "client/group_discovery.h"
#include "client/meta_groups.h"
#include "maintenance/manifest_backfill.h"
#include "monitoring/archiver_metrics.h"
#include "monitoring/status_html.h"
#include "monitoring/status_page.h"
#include "net/rpc.h"
#include "net/rpc_status.h"

namespace stripeline {
namespace {

constexpr Duration kLeadershipPollInterval = 20ms;
// A small cluster then has its manifests once the first upgraded archiver is healthy.
constexpr Duration kManifestWaitTimeout = 10s;

class Archiver {
 public:
  Archiver(RoleContext& context, std::optional<NightlySchedule> nightly)
      : context_(context),
        nightly_(std::move(nightly)),
        groups_(context.executor, context.tls, context.config),
        watcher_(context.executor, meta_),
        manifest_backfill_(context.executor, context.tls, meta_, watcher_),
        server_(context.executor, context.tls) {}

  Task<absl::Status> Run() {
    RegisterHandler(&Leader::StartJob);
    RegisterHandler(&Leader::GetJobStatus);
    RegisterHandler(&Leader::ControlJob);
    RegisterHandler(&Leader::SetShare);
    RegisterHandler(&Leader::PlanJob);
    RegisterHandler(&Leader::GetRedundancy);
    CO_RETURN_IF_ERROR(
        server_.Listen(context_.process.address.WithPortOffset(kJobControlPortOffset)).status());
    CO_RETURN_IF_ERROR(ServeStatusPage(context_, std::bind_front(&Archiver::RenderPage, this)));
    context_.update_metrics = [this] { ExportArchiverMetrics(GetSnapshot(), context_.metrics); };
    watcher_.InvalidateOnRecovery();
    watcher_.Start();
    co_await watcher_.WaitUntilLoaded();
    while (HasNewGroups()) {
      absl::Status status = co_await AddPublishedGroups(meta_, context_.config);
      if (status.ok()) status = co_await groups_.LoadNewGroups();
      if (!IsRetryable(status)) CO_RETURN_IF_ERROR(status);
      if (watcher_.is_invalidated()) co_return co_await RestartProcess();
    }
    manifest_backfill_.Start();
    Spawn(context_.executor, [this]() -> Task<void> {
      co_await manifest_backfill_.WaitUntilIdle(kManifestWaitTimeout);
      context_.check_health = [this] { return leadership_.health; };
    });

    const std::shared_ptr<LeaseService> lease_service = LeaseService::Start(context_);
    while (leadership_.state != LeaderElection::State::kDeposed) {
      if (watcher_.is_invalidated()) {
        spdlog::warn("The metadata was recovered; restarting as a standby");
        co_return co_await RestartProcess();
      }
      // Jobs, repair and reclaim keep state for each group, and all resume from the metadata.
      if (HasNewGroups()) {
        spdlog::info("The cluster has new metadata groups; restarting as a standby");
        co_return co_await RestartProcess();
      }
      CO_RETURN_IF_ERROR(leadership_.fatal_error);
      CO_RETURN_IF_ERROR(start_status_);
      if (leadership_.state == LeaderElection::State::kLeader && !leader_) BecomeLeader();
      if (leader_ && context_.config.archivers.size() > 1 &&
          isolation_.IsIsolated(watcher_.topology(), *leadership_.node_leases, Clock::now())) {
        spdlog::error("Most live nodes have no lease from this leader; restarting as a standby");
        co_return co_await RestartProcess();
      }
      co_await Sleep(kLeadershipPollInterval);
      leadership_ = lease_service->PollStatus();
    }
    spdlog::warn("Deposed; restarting as a standby: new_leader={}", leadership_.leader_name);
    co_return co_await RestartProcess();
  }

 private:
  bool HasNewGroups() const {
    return watcher_.view().cluster().group_count() > groups_.group_count();
  }

  template <typename Request, typename Response>
  void RegisterHandler(Task<absl::StatusOr<Response>> (Leader::*handler)(Request)) {
    server_.Register<Request>([this, handler](Request request) -> Task<absl::StatusOr<Response>> {
      if (!leader_ || !leader_->is_started()) {
        co_return absl::UnavailableError(context_.process.name + " is not the leader");
      }
      co_return co_await ((*leader_).*handler)(std::move(request));
    });
  }

  std::optional<StatusSnapshot> GetSnapshot() const {
    if (!leader_ || !leader_->is_started()) return std::nullopt;
    return leader_->GetSnapshot();
  }

  Task<std::string> RenderPage(std::string job_id) {
    const ClusterReport report = co_await CollectClusterReport(context_.config, groups_);
    if (!job_id.empty()) co_return RenderJobPage(job_id, report);
    if (auto snapshot = GetSnapshot()) {
      *snapshot->job.mutable_record()->mutable_profile() = leader_->GetLatestJobProfile();
      co_return RenderLeaderPage(*snapshot, report);
    }
    co_return RenderStandbyPage(context_.process,
                                context_.config.FindProcess(leadership_.leader_name), report);
  }

  void BecomeLeader() {
    spdlog::info("Leading: epoch={}", leadership_.node_leases->epoch());
    leader_ = std::make_unique<Leader>(context_, groups_, watcher_, leadership_, nightly_);
    Spawn(context_.executor, [this]() -> Task<void> { start_status_ = co_await leader_->Start(); });
  }

  RoleContext& context_;
  std::optional<NightlySchedule> nightly_;
  MetaGroups groups_;
  MetaClient& meta_ = groups_.root();
  ClusterViewWatcher watcher_;
  ManifestBackfill manifest_backfill_;
  RpcServer server_;
  LeadershipStatus leadership_;
  IsolationDetector isolation_;
  std::unique_ptr<Leader> leader_;
  absl::Status start_status_;
};

}  // namespace

Task<absl::Status> RunArchiver(RoleContext& context) {
  CO_RETURN_IF_ERROR(CheckConfiguredCaps(context.config));
  CO_ASSIGN_OR_RETURN(std::optional<NightlySchedule> nightly, ParseNightlySchedule(context.config));
  Archiver archiver(context, std::move(nightly));
  co_return co_await archiver.Run();
}

}  // namespace stripeline
