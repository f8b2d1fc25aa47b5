#include "archiver/leader.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "archiver/meta_retry.h"
#include "base/natural_order.h"
#include "maintenance/maintenance.h"

namespace stripeline {
namespace {

constexpr Duration kDirectoryRefreshInterval = 100ms;
constexpr int kPlanningThreadCount = 1;
// One for a job's own forecast and one for a client's.
constexpr int kForecastThreadCount = 2;

absl::Time GetClusterTime() { return absl::FromUnixMillis(GetUnixMilliseconds()); }

// Nodes that share a host with each other are stand-ins, whose traffic crosses no link of theirs.
ArchiverLocation LocateArchiver(const ClusterConfig& config, const ProcessConfig& archiver) {
  const auto has_same_host = [&](const ProcessConfig& node) {
    return node.address.host == archiver.address.host;
  };
  if (std::ranges::count_if(config.nodes, has_same_host) != 1) return {.rack_name = archiver.rack};
  const ProcessConfig& node = *std::ranges::find_if(config.nodes, has_same_host);
  return {.rack_name = node.rack, .node_name = node.name};
}

std::vector<UplinkLoad> ListUplinkLoads(const NodeDirectory& directory,
                                        const PlanRunner::GetLinkRate& get_archival_rate) {
  const Topology& topology = directory.topology();
  std::vector<UplinkLoad> loads;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    for (const LinkId link : {GetUplinkOut(rack), GetUplinkIn(rack)}) {
      loads.push_back({.rack = topology.rack(rack).name,
                       .direction = link == GetUplinkOut(rack) ? "out" : "in",
                       .rate = topology.link_rate(link),
                       .cap = topology.link_cap(link),
                       .customer_rate = directory.customer_rates()[link],
                       .archival_rate = get_archival_rate(link)});
    }
  }
  std::ranges::sort(loads, IsNaturallyLess,
                    [](const UplinkLoad& load) { return load.rack + " " + load.direction; });
  return loads;
}

}  // namespace

Leader::Leader(RoleContext& context, MetaGroups& groups, ClusterViewWatcher& watcher,
               const LeadershipStatus& leadership, std::optional<NightlySchedule> nightly)
    : context_(context),
      groups_(groups),
      watcher_(watcher),
      share_schedule_(LoadShareSchedule(context.config)),
      location_(LocateArchiver(context.config, context.process)),
      node_leases_(leadership.node_leases),
      directory_(leadership.node_leases, share_schedule_.GetSharesAt(GetClusterTime()),
                 leadership.links_idle_at),
      archival_channel_(context.executor, context.tls, directory_, kArchivalPortOffset,
                        {.archiver = location_}),
      repair_channel_(context.executor, context.tls, directory_, kRepairPortOffset,
                      {.share_override = shares_.urgent_repair_share, .archiver = location_}),
      repair_runner_(repair_channel_,
                     {.share_override = shares_.urgent_repair_share, .archiver = location_},
                     shares_.repair_share, std::bind_front(&Leader::GetArchivalRate, this)),
      reclaimer_(group_monitor_, archival_channel_, repair_channel_),
      attempts_(context.executor, group_monitor_, reclaimer_, directory_.epoch(),
                context.config.max_pieces_per_rack),
      planning_pool_(kPlanningThreadCount),
      forecast_pool_(kForecastThreadCount),
      services_{.config = context.config,
                .executor = context.executor,
                .groups = groups,
                .meta = meta_,
                .group_monitor = group_monitor_,
                .directory = directory_,
                .channel = archival_channel_,
                .attempts = attempts_,
                .reclaimer = reclaimer_,
                .planning_pool = planning_pool_,
                .forecast_pool = forecast_pool_,
                .location = location_},
      jobs_(services_, backlog_, std::move(nightly)),
      read_latency_(context.config) {
  leadership.node_leases->SetDiskShare(shares_.disk_share);
  directory_.Subscribe(
      {.on_session_start = [this](NodeId node) { archival_channel_.Preconnect(node); }});
}

Task<absl::Status> Leader::Start() {
  // The watcher's view may predate the previous leader's last change.
  proto::GetClusterViewRequest request;
  request.set_is_paged(true);
  CO_ASSIGN_OR_RETURN(const proto::ClusterView view, co_await CallUntilAnswered(meta_, request));
  ShareOverrides overrides;
  for (const proto::ShareOverride& entry : view.cluster().share_overrides()) {
    overrides[entry.scope()] = entry.share();
  }
  directory_.SetShareOverrides(std::move(overrides));
  RefreshDirectory();
  Spawn(context_.executor, RunDirectoryRefresh());
  Spawn(context_.executor, read_latency_.Run());
  Spawn(context_.executor, space_.RunForever());
  group_monitor_.Start();
  reclaimer_.Start();
  CO_ASSIGN_OR_RETURN(const MaintenanceOptions maintenance,
                      ParseMaintenanceOptions(context_.config));
  damage_.emplace(context_.executor, groups_, watcher_, directory_, maintenance.repair_delays);
  damage_->Start();
  redundancy_.emplace(*damage_, rebalancing_, watcher_, maintenance.placement);
  Spawn(context_.executor, redundancy_->RunForever());
  const auto is_job_running = [this] {
    return (jobs_.latest_job() != nullptr && !jobs_.latest_job()->has_ended()) ||
           backlog_.current_run() != nullptr;
  };
  const auto add_tombstones = std::bind_front(&Reclaimer::AddTombstones, &reclaimer_);
  Spawn(context_.executor, RunMaintenance({.options = maintenance,
                                           .executor = context_.executor,
                                           .groups = groups_,
                                           .cluster = watcher_,
                                           .damage = *damage_,
                                           .rebalancing = rebalancing_,
                                           .runner = repair_runner_,
                                           .metrics = context_.metrics,
                                           .is_job_running = is_job_running,
                                           .add_tombstones = add_tombstones}));
  CO_RETURN_IF_ERROR(co_await jobs_.Recover());
  is_started_ = true;
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::StartJobResponse>> Leader::StartJob(proto::StartJobRequest request) {
  // The job must see what the operator has just done, such as the cancellation of a drain.
  CO_RETURN_IF_ERROR(co_await watcher_.Refresh());
  RefreshDirectory();
  co_return WrapStatus<proto::StartJobResponse>(co_await jobs_.StartJob(std::move(request)));
}

Task<absl::StatusOr<proto::GetJobStatusResponse>> Leader::GetJobStatus(
    proto::GetJobStatusRequest request) {
  co_return WrapStatus<proto::GetJobStatusResponse>(
      co_await jobs_.GetJobStatus(std::move(request)));
}

Task<absl::StatusOr<proto::ControlJobResponse>> Leader::ControlJob(
    proto::ControlJobRequest request) {
  co_return WrapStatus<proto::ControlJobResponse>(co_await jobs_.ControlJob(std::move(request)));
}

Task<absl::StatusOr<proto::SetShareResponse>> Leader::SetShare(proto::SetShareRequest request) {
  // The announcement of an earlier command must not overwrite this one.
  ApplyAnnouncedShares();
  CO_RETURN_IF_ERROR(BeginShareChange(node_leases_->CreateShareChange(request, Clock::now())));
  CO_RETURN_IF_ERROR(co_await StorePendingShare());
  co_return proto::SetShareResponse();
}

absl::Status Leader::BeginShareChange(ShareChange change) {
  // A lower share takes effect here, and a higher one only once it is durable.
  const Topology before = directory_.topology();
  RETURN_IF_ERROR(directory_.AddPendingShare(change.request));
  spdlog::info("Share set: {}", change.request.ShortDebugString());
  LimitLeasesIfLower(before, std::move(change.lease_limit));
  return absl::OkStatus();
}

void Leader::ApplyScheduledShares() {
  if (!share_schedule_.nightly) return;
  ConfiguredShares shares = share_schedule_.GetSharesAt(GetClusterTime());
  const ConfiguredShares& current = directory_.configured_shares();
  if (shares.link_share == current.link_share && shares.rack_shares == current.rack_shares) return;
  spdlog::info("The shares change with the nightly window: link_share={}", shares.link_share);
  const Topology before = directory_.topology();
  ShareChange change = node_leases_->CreateShareChange({}, Clock::now());
  directory_.SetConfiguredShares(std::move(shares));
  LimitLeasesIfLower(before, std::move(change.lease_limit));
}

void Leader::LimitLeasesIfLower(const Topology& before, LeaseLimitHandle lease_limit) {
  // Unless a cap falls, a node that is slow to confirm its rates keeps its session.
  const bool is_lower = std::ranges::any_of(before.links(), [&](LinkId link) {
    return directory_.topology().link_cap(link) < before.link_cap(link);
  });
  if (is_lower && services_.on_share_change) services_.on_share_change(std::move(lease_limit));
}

Task<absl::Status> Leader::StorePendingShare() {
  const Semaphore::Permit lock = co_await share_lock_.Acquire();
  proto::SetShareOverridesRequest update;
  update.set_epoch(directory_.epoch());
  for (const auto& [scope, share] : directory_.GetNextShareOverrides()) {
    proto::ShareOverride& entry = *update.add_overrides();
    entry.set_scope(scope);
    entry.set_share(share);
  }
  const absl::Status status = (co_await CallUntilAnswered(meta_, std::move(update))).status();
  directory_.ResolvePendingShare(status.ok());
  co_return status;
}

void Leader::ApplyAnnouncedShares() {
  for (ShareChange& change : node_leases_->TakeAnnouncedShares()) {
    // The client gets the error from the same request on the job control port.
    if (!BeginShareChange(std::move(change)).ok()) continue;
    Spawn(context_.executor, [this]() -> Task<void> {
      const absl::Status status = co_await StorePendingShare();
      if (!status.ok()) spdlog::error("Storing a share failed: {}", status.ToString());
    });
  }
}

Task<absl::StatusOr<proto::PlanJobResponse>> Leader::PlanJob(proto::PlanJobRequest request) {
  ForecastWindow window;
  if (request.window_ms() > 0) {
    window.duration = std::chrono::milliseconds(request.window_ms());
  } else if (jobs_.nightly()) {
    const absl::Time now = GetClusterTime();
    window.shares = &share_schedule_.night;
    const TimeInterval night = jobs_.nightly()->FindWindow(now);
    window.duration = absl::ToChronoNanoseconds(night.end - std::max(night.start, now));
  }
  co_return co_await forecasts_.PollForecast(std::move(request), window);
}

Task<absl::StatusOr<proto::RedundancyReport>> Leader::GetRedundancy(
    proto::GetRedundancyRequest /*request*/) {
  co_return co_await redundancy_->FetchReport();
}

StatusSnapshot Leader::GetSnapshot() const {
  const Topology& topology = directory_.topology();
  const ArchiveJob* job = jobs_.latest_job();
  const BatchRun* run = jobs_.GetCurrentRun();
  StatusSnapshot snapshot{
      .redundancy = redundancy_->GetReport(),
      .space = space_.GetReport(),
      .now_unix_ms = GetUnixMilliseconds(),
      .uplinks = ListUplinkLoads(directory_, std::bind_front(&Leader::GetArchivalRate, this)),
      .read_p99_s = read_latency_.GetP99Seconds(),
      .queued_delete_count = reclaimer_.queued_copy_count(),
      .deleted_copy_count = reclaimer_.deleted_copy_count(),
      .control_request_count = archival_channel_.request_count(),
      .control_wait_s = ToSeconds(archival_channel_.urgent_wait_time()),
      .topology = &topology};
  if (job != nullptr) snapshot.job = job->GetStatus();
  if (run != nullptr) snapshot.latest_plan = run->latest_plan();
  AddLeaderFields(snapshot.job);
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    // The directory may be one poll behind a view that was restored with fewer nodes.
    if (node >= watcher_.topology().node_count() ||
        watcher_.node(node).mode() == proto::NODE_DRAINED ||
        topology.node_state(node).in_maintenance)
      continue;
    ++snapshot.node_count;
    if (topology.node_state(node).alive) ++snapshot.live_node_count;
  }
  return snapshot;
}

double Leader::GetArchivalRate(LinkId link) const {
  const BatchRun* run = jobs_.GetCurrentRun();
  if (run == nullptr || link >= run->engine().ledger().link_id_limit()) return 0;
  return run->engine().GetLinkUsage(link).granted_rate;
}

void Leader::RefreshDirectory() {
  directory_.Refresh(watcher_.view(), watcher_.topology(), Clock::now());
}

Task<void> Leader::RunDirectoryRefresh() {
  while (true) {
    co_await Sleep(kDirectoryRefreshInterval);
    if (is_started_) ApplyAnnouncedShares();
    ApplyScheduledShares();
    RefreshDirectory();
  }
}

void Leader::AddLeaderFields(proto::JobStatus& status) const {
  status.set_leader(context_.process.name);
  status.set_epoch(directory_.epoch());
  for (const auto& [scope, share] : directory_.share_overrides()) {
    (*status.mutable_share_overrides())[scope] = share;
  }
}

template <typename Response>
absl::StatusOr<Response> Leader::WrapStatus(absl::StatusOr<proto::JobStatus> status) const {
  RETURN_IF_ERROR(status.status());
  AddLeaderFields(*status);
  Response response;
  *response.mutable_status() = *std::move(status);
  return response;
}

}  // namespace stripeline
