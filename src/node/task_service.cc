#include "node/task_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/post.hpp>
#include <utility>
#include <vector>

#include "archival/task_validator.h"
#include "leases/lease_timing.h"
#include "net/run_on_executor.h"
#include "node/task_failure.h"

namespace stripeline {
namespace {

// Large buffers cost fewer thread switches and ride out longer stalls. Small ones are used once
// half of the task memory is taken, so that a backlog slows tasks down before any is refused.
constexpr TaskBufferSizes kLargeBuffers = {.segment_bytes = 512 * kKiB, .queue_bytes = 512 * kKiB};
constexpr TaskBufferSizes kSmallBuffers = {.segment_bytes = 64 * kKiB, .queue_bytes = 32 * kKiB};

constexpr size_t kRememberedTaskCount = 16'384;

// How long a connection may take to name its flow, and then to wait for its task.
constexpr Duration kFlowSetupTimeout = 60s;

// How long a result is kept for AwaitTask, and for a request whose first response was lost.
constexpr Duration kResultRetention = 60s;

void RefuseFlow(IncomingFlow& flow, const absl::Status& cause) {
  spdlog::debug("flow connection ended: {}", ToStd(cause.message()));
  ResetSocket(flow.socket->socket());
}

}  // namespace

TaskService::TaskService(NodeContext& context)
    : context_(context), removed_task_ids_(kRememberedTaskCount), loops_(context) {}

void TaskService::Start() {
  Spawn(context_.executors.task, WatchLease());
  loops_.Start();
}

void TaskService::RegisterMethods(RpcServer& server, TaskClass task_class) {
  server.Register<proto::RunTaskRequest>([this, task_class](proto::RunTaskRequest request) {
    return RunTask(std::move(request), task_class);
  });
  server.Register<proto::AwaitTaskRequest>(
      [this](const proto::AwaitTaskRequest& request) { return AwaitTask(request.task_id()); });
  server.Register<proto::SetRatesRequest>(
      [this](proto::SetRatesRequest request) { return SetRates(std::move(request)); });
  server.Register<proto::CancelTasksRequest>(
      [this](proto::CancelTasksRequest request) { return CancelTasks(std::move(request)); });
}

Task<absl::StatusOr<proto::RunTaskResponse>> TaskService::RunTask(proto::RunTaskRequest request,
                                                                  TaskClass task_class) {
  const uint64_t task_id = request.task_id();
  if (request.repetition() > 0 && tasks_.contains(task_id)) {
    ApplyGrants(tasks_.at(task_id), request.grants(), request.repetition());
  } else {
    CO_RETURN_IF_ERROR(StartTask(std::move(request), task_class));
  }
  const Entry entry = tasks_.at(task_id);
  co_return co_await RunOnExecutor(entry.loop->executor, entry.run->WaitUntilSent());
}

absl::Status TaskService::StartTask(proto::RunTaskRequest request, TaskClass task_class) {
  RETURN_IF_ERROR(CheckAdmissible(request));
  const uint64_t task_id = request.task_id();
  const TaskBufferSizes sizes = ChooseBufferSizes();
  const uint64_t memory_bytes = TaskRun::EstimateMemoryBytes(request.task(), sizes);
  // Waiting for memory could deadlock two nodes that each hold a part of the other's chain.
  if (reserved_memory_bytes_ + memory_bytes > context_.options.task_memory_bytes) {
    RemoveTask(task_id, absl::CancelledError());
    return absl::ResourceExhaustedError(absl::StrFormat(
        "RunTask: out of task memory: needed_bytes=%d reserved_bytes=%d task_memory=%d",
        memory_bytes, reserved_memory_bytes_, context_.options.task_memory_bytes));
  }
  reserved_memory_bytes_ += memory_bytes;
  const auto finish_flow = [this](IncomingFlow flow) {
    flow.socket->MoveToExecutor(context_.executors.task);
    Spawn(context_.executors.task, ServeNextFlow(std::move(flow), /*is_new=*/false));
  };
  TaskLoop& loop = loops_.ChooseLoop();
  ++loop.task_count;
  const Entry entry = {
      .run = std::make_shared<TaskRun>(context_, std::move(request), task_class, sizes,
                                       ConnectionOwners{&loop.idle_connections, finish_flow}),
      .loop = &loop};
  tasks_[task_id] = entry;
  tasks_changed_.NotifyAll();
  Spawn(context_.executors.task, Supervise(task_id, entry, memory_bytes));
  return absl::OkStatus();
}

Task<absl::StatusOr<proto::RunTaskResponse>> TaskService::AwaitTask(uint64_t task_id) {
  const auto entry = tasks_.find(task_id);
  if (entry == tasks_.end()) {
    co_return absl::NotFoundError(absl::StrFormat("AwaitTask: no such task: task_id=%x", task_id));
  }
  const Entry task = entry->second;
  co_return co_await RunOnExecutor(task.loop->executor, task.run->WaitForResult());
}

Task<absl::StatusOr<proto::SetRatesResponse>> TaskService::SetRates(
    proto::SetRatesRequest request) {
  std::vector<Entry> entries;
  for (const auto& task : request.tasks()) {
    const auto entry = tasks_.find(task.task_id());
    if (entry == tasks_.end()) continue;
    ApplyGrants(entries.emplace_back(entry->second), task.grants(), task.repetition());
  }
  // A task that was removed may still be sending on another loop.
  if (std::cmp_less(entries.size(), request.tasks_size())) co_await loops_.WaitForPostedWork();
  for (const Entry& entry : entries) {
    co_await RunOnExecutor(entry.loop->executor, entry.run->WaitUntilGrantsHold());
  }
  co_return proto::SetRatesResponse();
}

Task<absl::StatusOr<proto::CancelTasksResponse>> TaskService::CancelTasks(
    proto::CancelTasksRequest request) {
  for (const uint64_t task_id : request.task_ids()) {
    RemoveTask(task_id, absl::CancelledError("the task was cancelled"));
  }
  co_await loops_.WaitForPostedWork();
  co_return proto::CancelTasksResponse();
}

void TaskService::ApplyGrants(const Entry& entry,
                              google::protobuf::RepeatedPtrField<proto::FlowGrant> grants,
                              uint32_t repetition) {
  asio::dispatch(entry.loop->executor, [run = entry.run, grants = std::move(grants), repetition] {
    run->ApplyGrants(grants, repetition);
  });
}

absl::Status TaskService::CheckAdmissible(const proto::RunTaskRequest& request) const {
  const TimePoint now = Clock::now();
  if (!context_.grants.HasSession({.epoch = request.epoch(), .session = request.session()}, now)) {
    const GrantLease held = context_.grants.GetLease(now);
    return absl::FailedPreconditionError(absl::StrFormat(
        "RunTask: not the node's lease: epoch=%d session=%d held_epoch=%d held_session=%d",
        request.epoch(), request.session(), held.epoch, held.session));
  }
  if (tasks_.contains(request.task_id()) || removed_task_ids_.Contains(request.task_id())) {
    return absl::AbortedError(absl::StrFormat(
        "RunTask: the task was already started or cancelled: task_id=%x", request.task_id()));
  }
  return ValidateNodeTask(request.task());
}

TaskBufferSizes TaskService::ChooseBufferSizes() const {
  return reserved_memory_bytes_ < context_.options.task_memory_bytes / 2 ? kLargeBuffers
                                                                         : kSmallBuffers;
}

Task<void> TaskService::Supervise(uint64_t task_id, Entry entry, uint64_t memory_bytes) {
  const NodeMetrics& metrics = context_.metrics;
  metrics.running_tasks.Increment();
  co_await RunOnExecutor(entry.loop->executor, entry.run->Run());
  --entry.loop->task_count;
  metrics.running_tasks.Decrement();
  reserved_memory_bytes_ -= memory_bytes;

  const absl::Status status = entry.run->status();
  (status.ok() ? metrics.succeeded_tasks : metrics.failed_tasks).Increment();
  if (absl::IsDataLoss(status) && ToTaskFailure(status).has_bad_copy_id())
    metrics.bad_copies.Increment();
  if (!status.ok() && !absl::IsCancelled(status)) {
    spdlog::warn("task failed: task_id={:x}: {}", task_id, ToStd(status.message()));
  }
  entry.run.reset();
  if (!tasks_.contains(task_id)) co_return;
  co_await Sleep(kResultRetention);
  RemoveTask(task_id, absl::CancelledError());
}

Task<void> TaskService::AcceptFlow(Socket socket) {
  return ServeNextFlow({.socket = std::make_unique<TlsSocket>(std::move(socket), context_.tls,
                                                              TlsSocket::Side::kServer)},
                       /*is_new=*/true);
}

Task<void> TaskService::ServeNextFlow(IncomingFlow flow, bool is_new) {
  const absl::StatusOr<Entry> entry = co_await FindTaskOfFlow(flow, is_new);
  if (!entry.ok()) co_return RefuseFlow(flow, entry.status());
  flow.socket->MoveToExecutor(entry->loop->executor);
  asio::dispatch(entry->loop->executor, [run = entry->run, flow = std::move(flow)]() mutable {
    if (const absl::Status status = run->AttachFlow(flow); !status.ok()) RefuseFlow(flow, status);
  });
}

Task<absl::StatusOr<TaskService::Entry>> TaskService::FindTaskOfFlow(IncomingFlow& flow,
                                                                     bool is_new) {
  const TimePoint deadline = Clock::now() + kFlowSetupTimeout;
  const TimeoutGuard guard(context_.executors.task, kFlowSetupTimeout,
                           [&flow] { ResetSocket(flow.socket->socket()); });
  CO_RETURN_IF_ERROR(co_await (is_new ? AcceptFlowHandshake(*flow.socket) : FinishFlow(flow)));
  CO_RETURN_IF_ERROR(co_await ReadFlowHeader(flow));
  const uint64_t task_id = flow.header.task_id.value();
  // The sender's task may have arrived before this node's.
  while (!tasks_.contains(task_id)) {
    if (removed_task_ids_.Contains(task_id) || !co_await tasks_changed_.WaitUntil(deadline)) {
      co_return absl::NotFoundError(absl::StrFormat("no such task: task_id=%x", task_id));
    }
  }
  co_return tasks_.at(task_id);
}

void TaskService::ApplyRenewal(GrantLease lease, TimePoint requested_at, Duration duration) {
  const TimePoint now = Clock::now();
  context_.grants.ApplyRenewal(lease, requested_at, duration, now);
  TimePoint none_queued = TimePoint::max();
  renewal_queued_at_.compare_exchange_strong(none_queued, now);
  asio::post(context_.executors.task, [this, now] {
    renewal_delay_ = Clock::now() - now;
    renewal_queued_at_ = TimePoint::max();
    lease_changed_.NotifyAll();
  });
}

Duration TaskService::GetLoopDelay() const {
  const TimePoint now = Clock::now();
  return std::max(renewal_delay_.load(), now - std::min(now, renewal_queued_at_.load()));
}

Task<void> TaskService::WatchLease() {
  while (true) {
    const TimePoint expiry = context_.grants.expiry();
    const TimePoint now = Clock::now();
    context_.metrics.lease_held.Set(now < expiry ? 1 : 0);
    RemoveTasksWithoutSession();
    loops_.UpdateLoopCount(now);
    const TimePoint deadline = now < expiry ? expiry : expiry + kMaxLeaseLapse;
    co_await lease_changed_.WaitUntil(now < deadline ? deadline : TimePoint::max());
  }
}

void TaskService::RemoveTask(uint64_t task_id, const absl::Status& cause) {
  if (const auto entry = tasks_.extract(task_id)) {
    asio::dispatch(entry.mapped().loop->executor,
                   [run = entry.mapped().run, cause] { run->Fail(cause); });
  }
  removed_task_ids_.Insert(task_id);
  tasks_changed_.NotifyAll();
}

void TaskService::RemoveTasksWithoutSession() {
  const GrantLease lease = context_.grants.GetLease(Clock::now());
  std::vector<uint64_t> task_ids;
  for (const auto& [task_id, entry] : tasks_) {
    if (entry.run->lease() != lease) task_ids.push_back(task_id);
  }
  for (const uint64_t task_id : task_ids) {
    RemoveTask(task_id, absl::FailedPreconditionError("the lease has ended"));
  }
}

}  // namespace stripeline
