#include "node/node_agent.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "client/node_declaration.h"
#include "leases/lease_timing.h"
#include "net/rpc_status.h"
#include "proto/archiver.pb.h"

namespace stripeline {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
// A change of a disk's state is reported at once.
constexpr Duration kMinHeartbeatInterval = 100ms;
constexpr Duration kHeartbeatTimeout = 3s;
constexpr Duration kRetryDelay = 1s;

// A crashed archiver leader may have left files that it had not yet bound to a node in `meta`.
constexpr Duration kReconcileDelayAfterFailover = 10s;
constexpr Duration kRequestedReconcileDelay = 2s;

// Spreads the calls of nodes that started together.
Duration AddJitter(Duration delay) {
  return FromSeconds(ToSeconds(delay) * absl::Uniform(absl::BitGen(), 0.5, 1.5));
}

}  // namespace

NodeAgent::NodeAgent(RoleContext& role, NodeContext& context, TaskService& tasks)
    : role_(role),
      context_(context),
      tasks_(tasks),
      groups_(role.executor, role.tls, role.config),
      archiver_client_(role.executor, role.tls),
      disks_(role.process, MakeDiskOptions(role.config, role.process, context.options), context,
             meta_,
             {.on_state_change = [this] { is_heartbeat_due_.Set(); },
              .request_reconcile = [this] { reconciler_.Schedule(0s); }}),
      reconciler_(
          context, groups_, disks_,
          // So that a node that counts as reconciled is also known to have its disks.
          {.on_disks_serving = [this]() -> Task<void> { (co_await SendHeartbeat()).IgnoreError(); },
           .on_reconciled = [this] { renewal_possible_.NotifyAll(); }}),
      last_traffic_{.time = Clock::now()} {}

Task<absl::Status> NodeAgent::TryToRegister() {
  CO_ASSIGN_OR_RETURN(const auto disks, co_await disks_.ListDisksToRegister());
  proto::RegisterNodeRequest request;
  *request.mutable_declaration() = DeclareNode(role_.config, role_.process);
  request.mutable_disks()->Assign(disks.begin(), disks.end());
  absl::StatusOr<proto::RegisterNodeResponse> response = co_await meta_.Call(request);
  CO_RETURN_IF_ERROR(AddContext(response.status(), "meta refused the registration"));
  context_.node_id = response->node().node_id();
  context_.incarnation = response->node().incarnation();
  reconcile_request_count_ = response->reconcile_request_count();
  disks_.ApplyDecisions({request.disks().begin(), request.disks().end()}, *response);
  co_return absl::OkStatus();
}

Task<absl::Status> NodeAgent::Register() {
  absl::Status status = co_await TryToRegister();
  // A running node that another process has displaced exits instead of waiting.
  while (IsRetryable(status) || (absl::IsAborted(status) && context_.incarnation == 0)) {
    spdlog::warn("cannot register yet: {}", ToStd(status.message()));
    co_await Sleep(AddJitter(kRetryDelay));
    status = co_await TryToRegister();
  }
  CO_RETURN_IF_ERROR(status);
  spdlog::info("registered: node_id={} incarnation={}", context_.node_id.load(),
               context_.incarnation.load());
  reconciler_.Schedule(0s);
  co_return absl::OkStatus();
}

Task<absl::Status> NodeAgent::Run() {
  Spawn(role_.executor, disks_.RunForever());
  Spawn(role_.executor, reconciler_.RunForever());
  Spawn(role_.executor, RenewLeaseRepeatedly());
  Spawn(role_.executor, history_.RunForever());
  while (true) {
    const TimePoint started_at = Clock::now();
    const absl::Status status = co_await SendHeartbeat();
    if (!status.ok()) spdlog::warn("heartbeat failed: {}", ToStd(status.message()));
    // `meta` knows another incarnation, as after a restore from a backup.
    if (absl::IsFailedPrecondition(status)) CO_RETURN_IF_ERROR(co_await Register());
    co_await SleepUntil(started_at + kMinHeartbeatInterval);
    co_await is_heartbeat_due_.WaitUntil(started_at + kHeartbeatInterval);
  }
}

Task<absl::Status> NodeAgent::SyncHistoryMark() {
  CO_RETURN_IF_ERROR(co_await SendHeartbeat());
  co_return co_await history_.SyncMark();
}

absl::Status NodeAgent::CheckHealth() const {
  if (context_.incarnation == 0) return absl::UnavailableError("registering with meta");
  if (!reconciler_.IsReconciled()) return absl::UnavailableError("reconciling");
  return disks_.CheckHealth();
}

void NodeAgent::MeasureTraffic() {
  if (Clock::now() - last_traffic_.time < kHeartbeatInterval / 2) return;
  const NodeMetrics& metrics = context_.metrics;
  const TrafficSample previous = last_traffic_;
  last_traffic_ = {
      .time = Clock::now(),
      .bytes = {metrics.customer.received_bytes.Value(), metrics.customer.sent_bytes.Value()}};
  const auto get_rate = [&](size_t index) {
    return (last_traffic_.bytes[index] - previous.bytes[index]) /
           ToSeconds(last_traffic_.time - previous.time);
  };
  traffic_.set_customer_in_bytes_per_second(get_rate(0));
  traffic_.set_customer_out_bytes_per_second(get_rate(1));
}

Task<absl::Status> NodeAgent::SendHeartbeat() {
  const Semaphore::Permit turn = co_await heartbeat_lock_.Acquire();
  is_heartbeat_due_.Reset();
  proto::NodeHeartbeatRequest request;
  request.set_node_id(context_.node_id);
  request.set_incarnation(context_.incarnation);
  MeasureTraffic();
  disks_.ReportLoad(*request.mutable_load() = traffic_);
  reconciler_.ReportLaggingGroup(*request.mutable_load());
  const TimePoint sent_at = Clock::now();
  CO_ASSIGN_OR_RETURN(const auto response, co_await meta_.Call(request, kHeartbeatTimeout));
  last_heartbeat_at_ = sent_at;
  context_.heartbeats.RecordAnswer(Clock::now(), GetUnixMilliseconds());
  disks_.NoteRecordChecksum(response.record_checksum());
  const uint32_t request_count = response.reconcile_request_count();
  if (std::exchange(reconcile_request_count_, request_count) != request_count) {
    reconciler_.Schedule(kRequestedReconcileDelay);
  }
  // Before the node can count as reconciled. After an error, the next heartbeat tries again.
  if (response.group_count() > groups_.group_count()) {
    (co_await groups_.LoadNewGroups(kHeartbeatTimeout)).IgnoreError();
    reconciler_.Schedule(0s);
    is_heartbeat_due_.Set();
  }
  const proto::LeaseRecord& leader = response.archiver();
  context_.latest_epoch = leader.epoch();
  if (leader.epoch() == archiver_epoch_ || leader.host().empty()) co_return absl::OkStatus();
  if (archiver_epoch_ != 0) reconciler_.Schedule(kReconcileDelayAfterFailover);
  archiver_epoch_ = leader.epoch();
  // Ends a renewal that waits for the previous leader.
  if (archiver_address_) archiver_client_.Disconnect(*archiver_address_);
  archiver_address_ = {
      .host = leader.host(), .port = static_cast<uint16_t>(leader.port()), .name = leader.name()};
  renewal_possible_.NotifyAll();
  co_return absl::OkStatus();
}

Task<void> NodeAgent::RenewLeaseRepeatedly() {
  bool was_new_session = false;
  while (true) {
    const TimePoint started_at = Clock::now();
    const uint64_t epoch = archiver_epoch_;
    const TimePoint expiry = context_.grants.expiry();
    bool is_new_session = false;
    // Without a lease the node gets no tasks, which is right until it is reconciled.
    if (archiver_address_ && reconciler_.IsReconciled() &&
        started_at < last_heartbeat_at_ + kMaxHeartbeatAgeForRenewal) {
      is_new_session = co_await RenewLease(*archiver_address_);
    }
    // The leader uses a session only after the node has echoed it.
    const bool must_echo = is_new_session && !was_new_session;
    was_new_session = is_new_session;
    const bool is_retry = context_.grants.expiry() == expiry && started_at < expiry;
    if (!must_echo && epoch == archiver_epoch_) {
      co_await renewal_possible_.WaitUntil(started_at +
                                           kNodeLeaseRenewalInterval / (is_retry ? 2 : 1));
    }
  }
}

Task<bool> NodeAgent::RenewLease(Address archiver) {
  const TimePoint requested_at = Clock::now();
  const GrantLease held = context_.grants.GetLease(requested_at);
  proto::RenewLeaseRequest request;
  request.set_node_id(context_.node_id);
  request.set_incarnation(context_.incarnation);
  request.set_epoch(held.epoch);
  request.set_session(held.session);
  request.set_task_loop_delay_ms(ToMilliseconds(tasks_.GetLoopDelay()));
  const auto response = co_await archiver_client_.Call<proto::RenewLeaseResponse>(
      std::move(archiver), request, {.timeout = kNodeLeaseDuration});
  if (!response.ok()) {
    spdlog::debug("lease renewal failed: {}", ToStd(response.status().message()));
    // A heartbeat's answer names the leader's successor.
    if (context_.grants.Holds(held, requested_at)) is_heartbeat_due_.Set();
    co_return false;
  }
  if (const double share = response->disk_share(); share > 0) {
    if (std::exchange(disk_share_, share) != share)
      spdlog::info("the leader sets disk_share={:g}", share);
    for (const auto& [index, disk] : context_.disks.ListDisks())
      disk->queue().SetArchivalShare(share);
  }
  const GrantLease lease{.epoch = response->epoch(), .session = response->session()};
  const Duration duration = std::chrono::milliseconds(response->duration_ms());
  context_.read_backlog.RenewPermit({.key = response->read_notice_key(),
                                     .incarnation = context_.incarnation,
                                     .bytes_per_s = response->read_notice_bytes_per_s(),
                                     .expiry = requested_at + duration});
  tasks_.ApplyRenewal(lease, requested_at, duration);
  co_return lease != held;
}

}  // namespace stripeline
