#include "node/node_agent.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "base/version.h"
#include "net/rpc_status.h"
#include "node/disk_identity.h"
#include "node/history_file.h"
#include "node/reconciler.h"
#include "proto/archiver.pb.h"

namespace stripeline {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kHeartbeatTimeout = 3s;
constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kRenewalTimeout = 1s;
constexpr Duration kRetryDelay = 1s;

// A crashed archiver leader may have left files that it had not yet bound to a node in `meta`.
constexpr Duration kReconcileDelayAfterFailover = 10s;

// Spreads the calls of nodes that started together.
Duration AddJitter(Duration delay) {
  return FromSeconds(ToSeconds(delay) * absl::Uniform(absl::BitGen(), 0.5, 1.5));
}

proto::NodeDeclaration DeclareNode(const RoleContext& role, uint64_t capacity_bytes) {
  const ProcessConfig& process = role.process;
  const RackConfig& rack = *role.config.FindRack(process.rack);
  proto::NodeDeclaration declaration;
  declaration.set_name(process.name);
  declaration.set_version(kVersion);
  declaration.set_rack_name(rack.name);
  declaration.set_host(process.address.host);
  declaration.set_port(process.address.port);
  declaration.set_link_bytes_per_second(process.link_bytes_per_s);
  declaration.set_uplink_bytes_per_second(rack.uplink_bytes_per_s);
  declaration.set_link_share(rack.link_share.value_or(role.config.link_share));
  declaration.set_capacity_bytes(capacity_bytes);
  declaration.set_placement_weight(process.placement_weight);
  declaration.set_data_directory(process.data_directory.string());
  return declaration;
}

}  // namespace

NodeAgent::NodeAgent(RoleContext& role, NodeContext& context, TaskService& tasks)
    : role_(role),
      context_(context),
      tasks_(tasks),
      meta_(role.executor, role.tls, role.config),
      archiver_client_(role.executor, role.tls),
      last_traffic_{.time = Clock::now()} {
  meta_.ResumeFromMark(LoadHistoryMark(role.process.data_directory),
                       [this] { ScheduleReconcile(0s); });
}

Task<absl::StatusOr<proto::RegisterNodeRequest>> NodeAgent::BuildRegistration() {
  Disk& disk = *context_.disks.ListDisks().front().disk;
  co_return co_await disk.Run(
      IoClass::kControl, [&]() -> absl::StatusOr<proto::RegisterNodeRequest> {
        const StoreUsage usage = disk.store().GetUsage();
        proto::RegisterNodeRequest request;
        *request.mutable_declaration() = DeclareNode(role_, usage.capacity_bytes);
        ASSIGN_OR_RETURN(*request.add_disks(), IdentifyDisk(role_.process.disks.front()));
        return request;
      });
}

Task<absl::Status> NodeAgent::Register() {
  CO_ASSIGN_OR_RETURN(const proto::RegisterNodeRequest request, co_await BuildRegistration());
  absl::StatusOr<proto::RegisterNodeResponse> response = co_await meta_.Call(request);
  // A running node that another process has displaced exits instead of waiting.
  while (IsRetryable(response.status()) ||
         (absl::IsAborted(response.status()) && context_.incarnation == 0)) {
    spdlog::warn("cannot register yet: {}", ToStd(response.status().message()));
    co_await Sleep(AddJitter(kRetryDelay));
    response = co_await meta_.Call(request);
  }
  CO_RETURN_IF_ERROR(AddContext(response.status(), "meta refused the registration"));
  proto::FoundDisk identity = request.disks(0);
  identity.set_cluster_id(response->cluster_id());
  identity.set_node_id(response->node().node_id());
  identity.set_incarnation(response->node().incarnation());
  const absl::Status saved = co_await context_.disks.ListDisks().front().disk->Run(
      IoClass::kControl, [&] { return SaveDiskIdentity(identity); });
  // A full disk keeps its previous identity.
  if (request.disks(0).cluster_id().empty()) CO_RETURN_IF_ERROR(saved);
  context_.node_id = response->node().node_id();
  context_.incarnation = response->node().incarnation();
  spdlog::info("registered: node_id={} incarnation={}", context_.node_id.load(),
               context_.incarnation.load());
  ScheduleReconcile(0s);
  co_return absl::OkStatus();
}

Task<absl::Status> NodeAgent::Run() {
  Spawn(role_.executor, ReconcileRepeatedly());
  Spawn(role_.executor, RenewLeaseRepeatedly());
  Spawn(role_.executor, SaveHistoryMarkRepeatedly(meta_, role_.process.data_directory));
  while (true) {
    const TimePoint started_at = Clock::now();
    const absl::Status status = co_await SendHeartbeat();
    if (!status.ok()) spdlog::warn("heartbeat failed: {}", ToStd(status.message()));
    // `meta` knows another incarnation, as after a restore from a backup.
    if (absl::IsFailedPrecondition(status)) CO_RETURN_IF_ERROR(co_await Register());
    co_await SleepUntil(started_at + kHeartbeatInterval);
  }
}

absl::Status NodeAgent::CheckHealth() const {
  if (context_.incarnation == 0) return absl::UnavailableError("registering with meta");
  if (reconciled_incarnation_ != context_.incarnation) return absl::UnavailableError("reconciling");
  return absl::OkStatus();
}

Task<absl::StatusOr<proto::NodeLoad>> NodeAgent::MeasureLoad() {
  Disk& disk = *context_.disks.ListDisks().front().disk;
  CO_RETURN_IF_ERROR(
      co_await disk.Run(IoClass::kControl, [&] { return disk.store().RefreshUsage(); }));
  const StoreUsage usage = disk.store().GetUsage();
  const NodeMetrics& metrics = context_.metrics;
  metrics.used_bytes.Set(static_cast<double>(usage.used_bytes));
  metrics.free_bytes.Set(static_cast<double>(usage.free_bytes));
  metrics.piece_count.Set(static_cast<double>(usage.piece_count));

  const TrafficSample previous = last_traffic_;
  last_traffic_ = {
      .time = Clock::now(),
      .bytes = {metrics.customer.received_bytes.Value(), metrics.customer.sent_bytes.Value(),
                metrics.repair.received_bytes.Value(), metrics.repair.sent_bytes.Value()}};
  const auto get_rate = [&](size_t index) {
    return (last_traffic_.bytes[index] - previous.bytes[index]) /
           ToSeconds(last_traffic_.time - previous.time);
  };
  proto::NodeLoad load;
  load.set_free_bytes(usage.free_bytes);
  load.set_reserve_bytes(usage.reserve_bytes);
  load.set_used_bytes(usage.used_bytes);
  load.set_copy_count(usage.piece_count);
  load.set_customer_in_bytes_per_second(get_rate(0));
  load.set_customer_out_bytes_per_second(get_rate(1));
  load.set_repair_in_bytes_per_second(get_rate(2));
  load.set_repair_out_bytes_per_second(get_rate(3));
  co_return load;
}

Task<absl::Status> NodeAgent::SendHeartbeat() {
  proto::NodeHeartbeatRequest request;
  request.set_node_id(context_.node_id);
  request.set_incarnation(context_.incarnation);
  CO_ASSIGN_OR_RETURN(*request.mutable_load(), co_await MeasureLoad());
  CO_ASSIGN_OR_RETURN(const auto response, co_await meta_.Call(request, kHeartbeatTimeout));
  const proto::LeaseRecord& leader = response.archiver();
  if (leader.epoch() == archiver_epoch_ || leader.host().empty()) co_return absl::OkStatus();
  if (archiver_epoch_ != 0) ScheduleReconcile(AddJitter(kReconcileDelayAfterFailover));
  archiver_epoch_ = leader.epoch();
  // Ends a renewal that waits for the previous leader.
  if (archiver_address_) archiver_client_.Disconnect(*archiver_address_);
  archiver_address_ = {
      .host = leader.host(), .port = static_cast<uint16_t>(leader.port()), .name = leader.name()};
  renewal_possible_.NotifyAll();
  co_return absl::OkStatus();
}

void NodeAgent::ScheduleReconcile(Duration delay) {
  next_reconcile_at_ = std::min(next_reconcile_at_, Clock::now() + delay);
  reconcile_scheduled_.NotifyAll();
}

Task<void> NodeAgent::ReconcileRepeatedly() {
  while (true) {
    while (Clock::now() < next_reconcile_at_) {
      co_await reconcile_scheduled_.WaitUntil(next_reconcile_at_);
    }
    next_reconcile_at_ = TimePoint::max();
    const uint64_t incarnation = context_.incarnation;
    const absl::Status status = co_await ReconcileWithMeta(context_, meta_, [&] {
      reconciled_incarnation_ = incarnation;
      renewal_possible_.NotifyAll();
    });
    if (!status.ok()) spdlog::warn("{}", ToStd(status.message()));
    ScheduleReconcile(AddJitter(status.ok() ? context_.options.reconcile_interval : kRetryDelay));
  }
}

Task<void> NodeAgent::RenewLeaseRepeatedly() {
  bool was_new_session = false;
  while (true) {
    const TimePoint started_at = Clock::now();
    const uint64_t epoch = archiver_epoch_;
    bool is_new_session = false;
    // Without a lease the node gets no tasks, which is right until it is reconciled.
    if (archiver_address_ && CheckHealth().ok()) {
      is_new_session = co_await RenewLease(*archiver_address_);
    }
    // The leader uses a session only after the node has echoed it.
    const bool must_echo = is_new_session && !was_new_session;
    was_new_session = is_new_session;
    if (!must_echo && epoch == archiver_epoch_) {
      co_await renewal_possible_.WaitUntil(started_at + kRenewalInterval);
    }
  }
}

Task<bool> NodeAgent::RenewLease(Address archiver) {
  const TimePoint requested_at = Clock::now();
  const GrantLease held = grants_.GetLease(requested_at);
  proto::RenewLeaseRequest request;
  request.set_node_id(context_.node_id);
  request.set_incarnation(context_.incarnation);
  request.set_epoch(held.epoch);
  request.set_session(held.session);
  const auto response = co_await archiver_client_.Call<proto::RenewLeaseResponse>(
      std::move(archiver), request, {.timeout = kRenewalTimeout});
  if (!response.ok()) {
    spdlog::debug("lease renewal failed: {}", ToStd(response.status().message()));
    co_return false;
  }
  const GrantLease lease{.epoch = response->epoch(), .session = response->session()};
  const Duration duration = std::chrono::milliseconds(response->duration_ms());
  context_.read_backlog.RenewPermit({.key = response->read_notice_key(),
                                     .incarnation = context_.incarnation,
                                     .bytes_per_s = response->read_notice_bytes_per_s(),
                                     .expiry = requested_at + duration});
  grants_.ApplyRenewal(lease, requested_at, duration);
  // Queued before the session is echoed, and so before any task of that session arrives.
  asio::post(context_.executors.task,
             [=, this] { tasks_.ApplyRenewal(lease, requested_at, duration); });
  co_return lease != held;
}

}  // namespace stripeline
