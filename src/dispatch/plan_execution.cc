#include "dispatch/plan_execution.h"

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

// A run times out after kBaseTimeout plus kTimeoutFactor times its slowest flow's duration, which
// tolerates a link at a twentieth of its granted rate.
constexpr Duration kBaseTimeout = 30s;
constexpr double kTimeoutFactor = 20;
// The calls that last as long as a task end with the task, a cancellation or the node's session.
constexpr Duration kTaskCallTimeout = 24h;
constexpr size_t kReportBytes = 68;

// Returns whether the node has answered that it does not run the task.
bool IsRefusal(const absl::Status& status) {
  return absl::IsFailedPrecondition(status) || absl::IsAborted(status) ||
         absl::IsInvalidArgument(status) || absl::IsNotFound(status) ||
         absl::IsResourceExhausted(status);
}

size_t EstimateResponseBytes(const proto::NodeTask& task) {
  return kReportBytes * (task.outputs_size() + task.verified_source_indexes_size());
}

}  // namespace

PlanExecution::PlanExecution(ControlChannel& channel, std::map<NodeId, proto::NodeTask> tasks,
                             std::vector<GrantedFlow> flows, FlowCallback on_flow_end)
    : channel_(channel),
      task_id_(RawId::Generate().low),
      flows_(std::move(flows)),
      on_flow_end_(std::move(on_flow_end)) {
  tasks_.reserve(tasks.size());
  for (auto& [node, task] : tasks) {
    TaskState& state = tasks_.emplace_back();
    state.node = node;
    state.request.set_task_id(task_id_);
    state.request.set_epoch(channel.directory().epoch());
    state.request.mutable_task()->Swap(&task);
  }
}

Task<PlanResult> PlanExecution::Run() {
  for (TaskState& state : tasks_) {
    if (const auto session = channel_.directory().FindSession(state.node, Clock::now())) {
      state.session = *session;
      state.request.set_session(session->session);
    } else {
      RecordFailure(MakeLostNodeFailure(state.node, absl::UnavailableError("it holds no lease")));
    }
  }
  ResetDeadline();
  running_task_count_ = tasks_.size();
  for (TaskState& state : tasks_) {
    Spawn(channel_.executor(), [self = shared_from_this(), &state]() -> Task<void> {
      co_await self->RunTask(state);
      if (--self->running_task_count_ == 0) self->all_tasks_ended_.Set();
    });
  }
  // A change of rates moves the deadline, but never to less than kBaseTimeout from then.
  while (!co_await all_tasks_ended_.WaitUntil(std::min(deadline_, Clock::now() + kBaseTimeout))) {
    if (Clock::now() < deadline_) continue;
    const auto slowest = std::ranges::find_if(
        tasks_, [](const TaskState& state) { return state.phase != Phase::kEnded; });
    if (slowest != tasks_.end()) RecordFailure(MakeTimeoutFailure(slowest->node));
    co_await all_tasks_ended_.Wait();
  }
  if (result_.failure) {
    const NodeId node = result_.failure->node;
    if (node < channel_.directory().topology().node_count()) {
      result_.failure->status = AddContext(
          result_.failure->status, "node " + channel_.directory().topology().node(node).name);
    }
  }
  co_return result_;
}

Task<bool> PlanExecution::SetRates(std::vector<FlowRate> rates) {
  const auto self = shared_from_this();
  for (const FlowRate& change : rates) flows_[change.flow_index].rate = change.rate;
  ResetDeadline();
  std::vector<Task<void>> calls;
  for (TaskState& state : tasks_) {
    // An unsent task takes the new rates with it.
    if (state.phase != Phase::kSending) continue;
    std::vector<uint32_t> flow_indexes;
    for (const FlowRate& change : rates) {
      if (flows_[change.flow_index].flow.source == state.node)
        flow_indexes.push_back(change.flow_index);
    }
    if (!flow_indexes.empty()) calls.push_back(SendRates(state, std::move(flow_indexes)));
  }
  co_await WhenAll(std::move(calls));
  co_return !result_.failure.has_value();
}

void PlanExecution::Cancel(const absl::Status& cause) {
  RecordFailure({.status = cause, .kind = PlanFailure::Kind::kCancelled});
}

Task<void> PlanExecution::RunTask(TaskState& state) {
  const absl::StatusOr<proto::RunTaskResponse> response = co_await CallTask(state);
  state.phase = Phase::kEnded;
  if (response.ok()) {
    CollectResponse(state, *response);
  } else if (IsRefusal(response.status())) {
    RecordFailure(MakeRefusalFailure(state.node, response.status()));
  } else {
    RecordFailure(MakeLostNodeFailure(state.node, response.status()));
    const TimePoint idle_at =
        channel_.directory().AbandonSession(state.node, state.session.session);
    if (!state.has_released_flows) co_await SleepUntil(idle_at);
  }
  ReleaseFlows(state);
}

Task<absl::StatusOr<proto::RunTaskResponse>> PlanExecution::CallTask(TaskState& state) {
  // No link waits for a task that only verifies a kept replica.
  ControlOptions options{.priority = state.request.task().steps().empty()
                                         ? ControlPriority::kBackground
                                         : ControlPriority::kUrgent,
                         .expected_response_bytes = EstimateResponseBytes(state.request.task()),
                         .timeout = kTaskCallTimeout};
  if (!result_.failure) {
    UpdateGrants(state);
    co_await channel_.WaitForCapacity(state.node, state.request.ByteSizeLong(), options);
  }
  if (result_.failure) co_return absl::AbortedError("RunTask: another task has failed");
  if (channel_.directory().FindSession(state.node, Clock::now()) != state.session) {
    co_return absl::FailedPreconditionError("RunTask: the node's lease has ended");
  }
  state.phase = Phase::kSending;
  UpdateGrants(state);
  proto::RunTaskResponse response;
  CO_RETURN_IF_ERROR(co_await channel_.Send(state.node, state.request, response, options));
  if (!response.reports_pending()) co_return response;

  state.phase = Phase::kReporting;
  ReleaseFlows(state);
  proto::AwaitTaskRequest request;
  request.set_task_id(task_id_);
  options.priority = ControlPriority::kBackground;
  co_return co_await channel_.Call<proto::RunTaskResponse>(state.node, request, options);
}

void PlanExecution::UpdateGrants(TaskState& state) const {
  state.request.clear_grants();
  for (uint32_t index = 0; index < flows_.size(); ++index) {
    if (flows_[index].flow.source != state.node) continue;
    proto::FlowGrant& grant = *state.request.add_grants();
    grant.set_flow_index(index);
    grant.set_wire_bytes_per_s(static_cast<uint64_t>(flows_[index].rate));
    grant.set_frame_segments(flows_[index].frame_segments);
  }
}

void PlanExecution::CollectResponse(const TaskState& state,
                                    const proto::RunTaskResponse& response) {
  if (auto failure = CollectTaskResponse(state.node, state.request.task(), response, result_)) {
    RecordFailure(*std::move(failure));
  }
}

void PlanExecution::ReleaseFlows(TaskState& state) {
  if (std::exchange(state.has_released_flows, true)) return;
  for (size_t index = 0; index < flows_.size(); ++index) {
    if (flows_[index].flow.source == state.node) on_flow_end_(index);
  }
}

void PlanExecution::RecordFailure(PlanFailure failure) {
  const bool is_first = !result_.failure.has_value();
  result_.AddFailure(std::move(failure));
  if (!is_first) return;
  for (TaskState& state : tasks_) {
    if (state.phase != Phase::kSending && state.phase != Phase::kReporting) continue;
    Spawn(channel_.executor(), [self = shared_from_this(), &state]() -> Task<void> {
      co_await self->CancelTask(state);
    });
  }
}

Task<void> PlanExecution::CancelTask(TaskState& state) {
  proto::CancelTasksRequest request;
  request.add_task_ids(task_id_);
  co_await channel_.WaitForCapacity(state.node, request.ByteSizeLong(), kUrgentCall);
  if (state.phase == Phase::kEnded) co_return;
  proto::CancelTasksResponse response;
  if (!(co_await channel_.Send(state.node, request, response, kUrgentCall)).ok()) {
    AbandonNode(state);
  }
}

Task<void> PlanExecution::SendRates(TaskState& state, std::vector<uint32_t> flow_indexes) {
  proto::SetRatesRequest::TaskGrants grants;
  grants.set_task_id(task_id_);
  // Read only now, so that the last request has the latest rates however the calls are scheduled.
  for (const uint32_t index : flow_indexes) {
    proto::FlowGrant& grant = *grants.add_grants();
    grant.set_flow_index(index);
    grant.set_wire_bytes_per_s(static_cast<uint64_t>(flows_[index].rate));
  }
  const absl::Status status = co_await channel_.SetRates(state.node, std::move(grants));
  if (status.ok() || state.phase != Phase::kSending) co_return;
  RecordFailure(MakeLostNodeFailure(state.node, status));
  AbandonNode(state);
}

void PlanExecution::AbandonNode(const TaskState& state) {
  // The task's pending call then fails, and RunTask abandons the session.
  if (state.phase != Phase::kEnded) channel_.Disconnect(state.node);
}

void PlanExecution::ResetDeadline() {
  double slowest_flow_s = 0;
  for (const GrantedFlow& granted : flows_) {
    const double flow_s = static_cast<double>(granted.flow.bytes) / std::max(granted.rate, 1.0);
    slowest_flow_s = std::max(slowest_flow_s, flow_s);
  }
  const double timeout_s = std::min(kTimeoutFactor * slowest_flow_s, ToSeconds(kTaskCallTimeout));
  deadline_ = Clock::now() + kBaseTimeout + FromSeconds(timeout_s);
}

}  // namespace stripeline
