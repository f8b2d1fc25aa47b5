#include "dispatch/plan_execution.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/wire_cost.h"
#include "dispatch/trace_points.h"
#include "leases/lease_timing.h"

namespace stripeline {
namespace {

// A run times out after kBaseTimeout plus kTimeoutFactor times its slowest flow's duration, which
// tolerates a link at a twentieth of its granted rate.
constexpr Duration kBaseTimeout = 30s;
constexpr double kTimeoutFactor = 20;
// The calls that last as long as a task end with the task, a cancellation or the node's session.
constexpr Duration kTaskCallTimeout = 24h;
constexpr size_t kReportBytes = 68;
constexpr size_t kWaitsBytes = 12;

// Returns whether the node has answered that it does not run the task.
bool IsRefusal(const absl::Status& status) {
  return absl::IsFailedPrecondition(status) || absl::IsAborted(status) ||
         absl::IsInvalidArgument(status) || absl::IsNotFound(status) ||
         absl::IsResourceExhausted(status);
}

absl::Status MakeCancelledError() { return absl::AbortedError("RunTask: another task has failed"); }

size_t EstimateResponseBytes(const proto::NodeTask& task) {
  return kWaitsBytes + kReportBytes * (task.outputs_size() + task.verified_source_indexes_size());
}

// Returns a task that only verifies the sources that `task` verifies.
proto::NodeTask MakeVerificationTask(const proto::NodeTask& task) {
  proto::NodeTask verification;
  for (const uint32_t index : task.verified_source_indexes()) {
    verification.add_verified_source_indexes(verification.sources_size());
    *verification.add_sources() = task.sources(static_cast<int>(index));
  }
  return verification;
}

}  // namespace

PlanExecution::PlanExecution(ControlChannel& channel, std::map<NodeId, proto::NodeTask> tasks,
                             std::vector<GrantedFlow> flows, FlowCallback on_flow_end)
    : channel_(channel),
      task_id_(RawId::Generate().low),
      flows_(std::move(flows)),
      on_flow_end_(std::move(on_flow_end)) {
  await_request_.set_task_id(task_id_);
  cancel_request_.add_task_ids(task_id_);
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
  result_.started_at = Clock::now();
  co_await RunTasks();
  if (result_.failure && result_.failure->kind == PlanFailure::Kind::kTimeout) {
    result_.failure->slow_flows =
        ListSlowFlows(CollectFlowTimes(), Clock::now() - result_.started_at);
    const Topology& topology = channel_.directory().topology();
    for (const FlowTimes& flow : result_.failure->slow_flows) {
      result_.failure->status = AddContext(
          result_.failure->status, absl::StrCat("slow flow from ", topology.node(flow.source).name,
                                                " to ", topology.node(flow.destination).name));
    }
  }
  if (!result_.failure) co_await RepeatOutdatedVerifications();
  if (result_.failure) {
    const NodeId node = result_.failure->node;
    if (node < channel_.directory().topology().node_count()) {
      result_.failure->status = AddContext(
          result_.failure->status, "node " + channel_.directory().topology().node(node).name);
    }
  }
  co_return result_;
}

Task<void> PlanExecution::RunTasks() {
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
  for (TaskState& state : tasks_) StartTask(state);
  // A change of rates moves the deadline, which is therefore read again after kBaseTimeout.
  while (!co_await all_tasks_ended_.WaitUntil(std::min(deadline_, Clock::now() + kBaseTimeout))) {
    ExtendDeadlineBehindDisks();
    if (Clock::now() < deadline_) continue;
    const auto slowest = std::ranges::find_if(
        tasks_, [](const TaskState& state) { return state.phase != Phase::kEnded; });
    if (slowest != tasks_.end()) RecordFailure(MakeTimeoutFailure(slowest->node));
    co_await all_tasks_ended_.Wait();
  }
}

Task<void> PlanExecution::RepeatOutdatedVerifications() {
  std::map<NodeId, proto::NodeTask> tasks;
  for (const TaskState& state : tasks_) {
    const proto::NodeTask& task = state.request.task();
    if (task.verified_source_indexes().empty() || !task.outputs().empty()) continue;
    const auto session = channel_.directory().FindSession(state.node, Clock::now());
    if (!session || session->incarnation == state.response.incarnation()) continue;
    tasks[state.node] = MakeVerificationTask(task);
  }
  if (tasks.empty()) co_return;
  spdlog::info("Verifying replicas again after a restart: node_count={}", tasks.size());
  std::erase_if(result_.copies, [&](const auto& copy) { return tasks.contains(copy.node_id()); });
  const auto repetition = std::make_shared<PlanExecution>(channel_, std::move(tasks),
                                                          std::vector<GrantedFlow>(), nullptr);
  co_await repetition->RunTasks();
  const PlanResult& repeated = repetition->result_;
  result_.copies.insert(result_.copies.end(), repeated.copies.begin(), repeated.copies.end());
  result_.bad_copies = repeated.bad_copies;
  if (repeated.failure) result_.AddFailure(*repeated.failure);
}

void PlanExecution::ChangeRates(const RateChange& change, const FlowCallback& confirm_decrease) {
  for (const auto& [flow_index, rate] : change.rates) flows_[flow_index].rate = rate;
  ResetDeadline();
  for (TaskState& state : tasks_) {
    if (state.has_released_flows || state.phase == Phase::kEnded) continue;
    proto::SetRatesRequest::TaskGrants grants;
    Decrease decrease;
    for (const auto& [flow_index, rate] : change.rates) {
      if (flows_[flow_index].flow.source != state.node) continue;
      *grants.add_grants() = MakeGrant(flow_index);
      if (change.is_decrease) decrease.flow_indexes.push_back(flow_index);
    }
    if (state.phase == Phase::kUnsent) {
      // The task takes the new rates with it.
      for (const uint32_t flow_index : decrease.flow_indexes) confirm_decrease(flow_index);
      continue;
    }
    if (!decrease.flow_indexes.empty()) {
      decrease.confirm = confirm_decrease;
      state.unconfirmed_decreases[++state.decrease_count] = std::move(decrease);
    }
    if (state.phase == Phase::kSending && !grants.grants().empty()) {
      SendGrants(state, std::move(grants));
    }
  }
}

void PlanExecution::SendGrants(TaskState& state, proto::SetRatesRequest::TaskGrants grants) {
  const uint32_t repetition = state.request.repetition();
  grants.set_task_id(task_id_);
  grants.set_repetition(repetition);
  auto on_result = [self = shared_from_this(), &state, repetition,
                    decrease_count = state.decrease_count](const absl::Status& status) {
    // After a broken connection the grants go out again, and only that answer counts.
    if (repetition != state.request.repetition() || absl::IsUnavailable(status)) return;
    if (!status.ok()) {
      if (state.phase != Phase::kSending) return;
      self->RecordFailure(MakeLostNodeFailure(state.node, status));
      self->AbandonNode(state);
      return;
    }
    state.disconnected_at.reset();
    auto& decreases = state.unconfirmed_decreases;
    while (state.phase == Phase::kSending && !decreases.empty() &&
           decreases.begin()->first <= decrease_count) {
      const Decrease decrease = std::move(decreases.extract(decreases.begin()).mapped());
      for (const uint32_t flow_index : decrease.flow_indexes) decrease.confirm(flow_index);
    }
  };
  channel_.SetRates(state.node, std::move(grants), std::move(on_result));
}

void PlanExecution::LimitUnconfirmedSenders(const LeaseLimit& limit) {
  for (TaskState& state : tasks_) {
    for (auto& [number, decrease] : state.unconfirmed_decreases) {
      decrease.limits.push_back(channel_.directory().LimitLease(state.node, limit));
    }
  }
}

void PlanExecution::GrantMinRates(const LinkLedger& ledger) {
  RateChange change;
  for (uint32_t index = 0; index < flows_.size(); ++index) {
    GrantedFlow& granted = flows_[index];
    if (granted.has_min_rate) continue;
    granted.has_min_rate = ledger.IsBehindUploads(granted.flow.source, granted.flow.destination);
    if (granted.has_min_rate) change.rates.push_back({.flow_index = index, .rate = granted.rate});
  }
  if (!change.rates.empty()) ChangeRates(change, nullptr);
}

void PlanExecution::Cancel(const absl::Status& cause) {
  RecordFailure({.status = cause, .kind = PlanFailure::Kind::kCancelled});
}

void PlanExecution::StartTask(TaskState& state) {
  if (result_.failure) {
    SendTask(state);
    return;
  }
  const proto::NodeTask& task = state.request.task();
  // No link waits for a task that only verifies a kept replica.
  const ControlOptions options{
      .priority = task.steps().empty() ? ControlPriority::kBackground : ControlPriority::kUrgent,
      .expected_response_bytes = EstimateResponseBytes(task)};
  UpdateGrants(state);
  channel_.Charge(state.node, state.request, options, [this, &state] { SendTask(state); });
}

void PlanExecution::SendTask(TaskState& state) {
  if (result_.failure) {
    EndTask(state, MakeCancelledError());
    return;
  }
  if (channel_.directory().FindSession(state.node, Clock::now()) != state.session) {
    EndTask(state, absl::FailedPreconditionError("RunTask: the node's lease has ended"));
    return;
  }
  state.phase = Phase::kSending;
  state.sent_at = Clock::now();
  UpdateGrants(state);
  channel_.Send(state.node, state.request, state.response, kTaskCallTimeout,
                std::bind_front(&PlanExecution::OnTaskResponse, this, std::ref(state)));
}

void PlanExecution::OnTaskResponse(TaskState& state, const absl::Status& status) {
  if (absl::IsUnavailable(status) && MayReconnect(state)) {
    state.phase = Phase::kReconnecting;
    if (!state.disconnected_at) state.disconnected_at = Clock::now();
    state.request.set_repetition(state.request.repetition() + 1);
    channel_.Charge(state.node, state.request, kUrgentCall, [this, &state] { RepeatTask(state); });
  } else if (status.ok() && state.response.reports_pending()) {
    AwaitReports(state);
  } else {
    EndTask(state, status);
  }
}

bool PlanExecution::MayReconnect(const TaskState& state) const {
  const TimePoint now = Clock::now();
  if (channel_.directory().FindSession(state.node, now) != state.session) return false;
  return !state.disconnected_at || (now >= state.reconnected_at + kMaxRefusalTime &&
                                    now < *state.disconnected_at + kMaxStallDuration / 2);
}

void PlanExecution::RepeatTask(TaskState& state) {
  state.reconnected_at = Clock::now();
  state.phase = Phase::kSending;
  if (result_.failure) {
    const auto response = std::make_shared<proto::CancelTasksResponse>();
    channel_.Send(state.node, cancel_request_, *response, kUrgentCall.timeout,
                  [this, &state, response](const absl::Status& status) {
                    state.is_cancelled = status.ok();
                    OnTaskResponse(state, status.ok() ? MakeCancelledError() : status);
                  });
    return;
  }
  UpdateGrants(state);
  channel_.Send(state.node, state.request, state.response, kTaskCallTimeout,
                std::bind_front(&PlanExecution::OnTaskResponse, this, std::ref(state)));
  SendGrants(state, {});
}

void PlanExecution::AwaitReports(TaskState& state) {
  state.phase = Phase::kReporting;
  ReleaseFlows(state);
  const ControlOptions options{.expected_response_bytes =
                                   EstimateResponseBytes(state.request.task())};
  channel_.Charge(state.node, await_request_, options, [this, &state] {
    channel_.Send(state.node, await_request_, state.response, kTaskCallTimeout,
                  std::bind_front(&PlanExecution::OnTaskResponse, this, std::ref(state)));
  });
}

void PlanExecution::EndTask(TaskState& state, const absl::Status& status) {
  if (std::exchange(state.phase, Phase::kEnded) != Phase::kUnsent) {
    result_.task_timings.push_back({.node = state.node,
                                    .sent_at = state.sent_at,
                                    .ended_at = Clock::now(),
                                    .waits = state.response.waits()});
  }
  // An aborted flow may have sent ahead of its rate.
  TimePoint idle_at = Clock::now() + kCatchUpTime;
  if (status.ok()) {
    auto failure = CollectTaskResponse(state.node, state.request.task(), state.response, result_);
    if (failure) {
      RecordFailure(*std::move(failure));
    } else {
      const std::chrono::milliseconds disk_time(state.response.waits().disk_ms());
      channel_.disk_backlog().RecordTaskEnd(state.node, state.sent_at, disk_time, Clock::now());
    }
  } else if (IsRefusal(status) &&
             (state.request.repetition() == 0 || state.is_cancelled || state.has_released_flows)) {
    RecordFailure(MakeRefusalFailure(state.node, status));
  } else {
    RecordFailure(MakeLostNodeFailure(state.node, status));
    TraceSessionAbandonment(state.node, task_id_);
    idle_at =
        std::max(idle_at, channel_.directory().AbandonSession(state.node, state.session.session));
  }
  if (!result_.failure || state.has_released_flows) {
    ReleaseTask(state);
    return;
  }
  Spawn(channel_.executor(), [this, &state, idle_at]() -> Task<void> {
    co_await SleepUntil(idle_at);
    ReleaseTask(state);
  });
}

void PlanExecution::ReleaseTask(TaskState& state) {
  ReleaseFlows(state);
  if (--running_task_count_ == 0) all_tasks_ended_.Set();
}

proto::FlowGrant PlanExecution::MakeGrant(uint32_t flow_index) const {
  proto::FlowGrant grant;
  grant.set_flow_index(flow_index);
  grant.set_wire_bytes_per_s(static_cast<uint64_t>(flows_[flow_index].rate));
  grant.set_has_min_rate(flows_[flow_index].has_min_rate);
  return grant;
}

void PlanExecution::UpdateGrants(TaskState& state) const {
  state.request.clear_grants();
  for (uint32_t index = 0; index < flows_.size(); ++index) {
    if (flows_[index].flow.source != state.node) continue;
    proto::FlowGrant& grant = *state.request.add_grants() = MakeGrant(index);
    grant.set_frame_segments(flows_[index].frame_segments);
  }
}

void PlanExecution::ReleaseFlows(TaskState& state) {
  if (std::exchange(state.has_released_flows, true)) return;
  state.unconfirmed_decreases.clear();
  TraceCapacityRelease(state.node, task_id_);
  for (size_t index = 0; index < flows_.size(); ++index) {
    if (flows_[index].flow.source == state.node) on_flow_end_(index);
  }
}

void PlanExecution::RecordFailure(PlanFailure failure) {
  const bool is_first = !result_.failure.has_value();
  result_.AddFailure(std::move(failure));
  if (!is_first) return;
  for (TaskState& state : tasks_) {
    if (state.phase == Phase::kSending || state.phase == Phase::kReporting) CancelTask(state);
  }
}

void PlanExecution::CancelTask(TaskState& state) {
  channel_.Charge(state.node, cancel_request_, kUrgentCall, [self = shared_from_this(), &state] {
    // A reconnection carries the cancellation itself.
    if (state.phase == Phase::kEnded || state.phase == Phase::kReconnecting) return;
    const auto response = std::make_shared<proto::CancelTasksResponse>();
    self->channel_.Send(state.node, self->cancel_request_, *response, kUrgentCall.timeout,
                        [self, &state, response](const absl::Status& status) {
                          if (status.ok()) {
                            state.is_cancelled = true;
                          } else if (!absl::IsUnavailable(status)) {
                            self->AbandonNode(state);
                          }
                        });
  });
}

void PlanExecution::AbandonNode(const TaskState& state) {
  if (state.phase == Phase::kEnded) return;
  channel_.directory().AbandonSession(state.node, state.session.session);
  // The task's pending call then fails.
  channel_.Disconnect(state.node);
}

void PlanExecution::ResetDeadline() {
  double slowest_flow_s = 0;
  for (const GrantedFlow& granted : flows_) {
    const double flow_s = static_cast<double>(granted.flow.bytes) / std::max(granted.rate, 1.0);
    slowest_flow_s = std::max(slowest_flow_s, flow_s);
  }
  const double timeout_s = std::min(kTimeoutFactor * slowest_flow_s, ToSeconds(kTaskCallTimeout));
  const TimePoint now = Clock::now();
  double remaining_fraction = 1;
  if (timeout_factor_ && timeout_ > Duration::zero()) {
    remaining_fraction = std::max(ToSeconds(deadline_ - now), 0.0) / ToSeconds(timeout_);
  }
  timeout_ = FromSeconds(timeout_factor_.value_or(1) * (ToSeconds(kBaseTimeout) + timeout_s));
  deadline_ = now + FromSeconds(remaining_fraction * ToSeconds(timeout_));
}

void PlanExecution::ExtendDeadlineBehindDisks() {
  static_assert(kBaseTimeout <= DiskBacklog::kRetentionTime);
  for (const TaskState& state : tasks_) {
    if (state.phase != Phase::kSending && state.phase != Phase::kReporting) continue;
    deadline_ =
        std::max(deadline_,
                 channel_.disk_backlog().GetAdvanceTime(state.node, state.sent_at) + kBaseTimeout);
  }
}

std::vector<FlowTimes> PlanExecution::CollectFlowTimes() const {
  std::vector<FlowTimes> flows(flows_.size());
  for (size_t index = 0; index < flows.size(); ++index) {
    flows[index] = {.source = flows_[index].flow.source,
                    .destination = flows_[index].flow.destination};
  }
  for (const TaskState& state : tasks_) {
    for (const auto& [index, time_ms] : state.response.transmit_ms()) {
      if (index < flows.size()) flows[index].transmit_time = std::chrono::milliseconds(time_ms);
    }
    for (const auto& [index, time_ms] : state.response.wait_ms()) {
      if (index < flows.size()) flows[index].wait_time = std::chrono::milliseconds(time_ms);
    }
  }
  return flows;
}

}  // namespace stripeline
