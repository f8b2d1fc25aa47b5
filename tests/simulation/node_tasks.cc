// A node's execution of compiled tasks, and its reports on copies.

#include <algorithm>

#include "base/wire_cost.h"
#include "coding/checksum.h"
#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "metadata/copy_messages.h"
#include "packing/byte_ranges.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/lease_invariants.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {
namespace {

constexpr Duration kMaxFlowDuration = 600ms;
// How soon a waiting task notices that its lease has ended.
constexpr Duration kLeaseCheckInterval = 500ms;

proto::CopyReport MakeReport(const std::string& copy_id, std::string_view payload) {
  proto::CopyReport report;
  report.set_copy_id(copy_id);
  report.set_length(payload.size());
  report.set_crc32c(ComputeCrc32c(payload));
  report.set_fingerprint(ComputeFingerprint(payload));
  return report;
}

proto::TaskFailure MakeFailure(absl::StatusCode code, const std::string& message) {
  proto::TaskFailure failure;
  failure.set_code(static_cast<int>(code));
  failure.set_message(message);
  return failure;
}

proto::TaskFailure MakeBadCopyFailure(const std::string& copy_id) {
  proto::TaskFailure failure = MakeFailure(absl::StatusCode::kDataLoss, "absent or corrupt");
  failure.set_bad_copy_id(copy_id);
  return failure;
}

}  // namespace

std::vector<Node::ActiveFlow> Node::ListActiveFlows() const {
  std::vector<ActiveFlow> flows;
  const double rate_factor = world_.bug == PlantedBug::kExceedGrantedRate ? 2 : 1;
  for (const uint64_t task_id : running_task_ids_) {
    const TaskState& task = tasks_.at(task_id);
    // After the last write the kernel retransmits until the user timeout.
    if (!HoldsLease(task) && !IsWithinLeaseBound(task_id)) continue;
    for (const auto& [index, destination] : task.active_flows) {
      flows.push_back({task.traffic_class, destination,
                       task.rates.contains(index) ? rate_factor * task.rates.at(index) : 0,
                       task.request.epoch()});
    }
  }
  return flows;
}

bool Node::IsWithinLeaseBound(uint64_t task_id) const {
  const auto task = tasks_.find(task_id);
  return task != tasks_.end() &&
         now() < task->second.lease_expiry +
                     kMaxRetransmissionTime *
                         (world_.bug == PlantedBug::kIgnoreRetransmissions ? 2 : 1);
}

Node::TaskState& Node::GetTask(uint64_t task_id) { return tasks_[task_id]; }

bool Node::HoldsLease(const TaskState& task) const {
  return grants_.Holds({.epoch = task.request.epoch(), .session = task.request.session()}, now());
}

bool Node::CanContinue(TaskState& task) {
  const GrantLease lease{.epoch = task.request.epoch(), .session = task.request.session()};
  if (task.is_cancelled || !grants_.HasSession(lease, now())) {
    FailTask(task, MakeFailure(absl::StatusCode::kCancelled, "cancelled, or the session ended"));
  }
  return !task.response;
}

void Node::FailTask(TaskState& task, const proto::TaskFailure& failure) {
  if (task.response) return;
  *task.response.emplace().mutable_failure() = failure;
  running_task_ids_.erase(task.request.task_id());
  task.changed.NotifyAll();
}

Task<absl::StatusOr<proto::CancelTasksResponse>> Node::CancelTasks(
    proto::CancelTasksRequest request) {
  for (const uint64_t task_id : request.task_ids()) {
    TaskState& task = GetTask(task_id);
    task.is_cancelled = true;
    CanContinue(task);
  }
  co_return proto::CancelTasksResponse();
}

void Node::ApplyGrants(TaskState& task,
                       const google::protobuf::RepeatedPtrField<proto::FlowGrant>& grants,
                       uint32_t repetition) {
  if (repetition < task.request.repetition()) {
    world_.Count("outdated_grants_ignored");
    return;
  }
  task.request.set_repetition(repetition);
  for (const proto::FlowGrant& grant : grants) {
    task.rates[grant.flow_index()] = static_cast<double>(grant.wire_bytes_per_s());
  }
}

Task<absl::StatusOr<proto::SetRatesResponse>> Node::SetRates(proto::SetRatesRequest request) {
  for (const proto::SetRatesRequest::TaskGrants& change : request.tasks()) {
    if (!running_task_ids_.contains(change.task_id())) continue;
    ApplyGrants(GetTask(change.task_id()), change.grants(), change.repetition());
  }
  world_.lease_invariants->CheckLinkCaps();
  co_return proto::SetRatesResponse();
}

Task<absl::StatusOr<proto::RunTaskResponse>> Node::RunTask(TrafficClass traffic_class,
                                                           proto::RunTaskRequest request) {
  TaskState& task = GetTask(request.task_id());
  if (!task.request.has_task()) {
    task.request = std::move(request);
    task.traffic_class = traffic_class;
    if (CanContinue(task)) SpawnNow(executor(), ExecuteTask(task));
  } else if (request.repetition() > task.request.repetition()) {
    world_.Count("task_repeated");
    ApplyGrants(task, request.grants(), request.repetition());
    world_.lease_invariants->CheckLinkCaps();
  }
  while (CanContinue(task)) co_await task.changed.WaitFor(kLeaseCheckInterval);
  co_return task.response.value_or(proto::RunTaskResponse());
}

Task<void> Node::ExecuteTask(TaskState& task) {
  if (!CanContinue(task)) co_return;
  const proto::NodeTask& work = task.request.task();
  running_task_ids_.insert(task.request.task_id());
  task.lease_expiry = grants_.expiry();
  for (const proto::FlowGrant& grant : task.request.grants()) {
    task.rates.try_emplace(grant.flow_index(), grant.wire_bytes_per_s());
  }
  for (const proto::OutputCopy& output : work.outputs())
    task.outputs.emplace_back(output.length(), 0);
  for (const proto::TaskStep& step : work.steps()) {
    for (const proto::StepOutput& output : step.outputs()) {
      if (output.has_flow())
        task.active_flows[output.flow().index()] = output.flow().peer_node_id();
    }
    ++task.running_step_count;
    Spawn(RunStep(task, step));
  }
  if (!task.active_flows.empty()) {
    world_.lease_invariants->CheckEarlierEpochs(task.request.epoch());
    world_.lease_invariants->CheckLinkCaps();
  }
  while (task.running_step_count > 0 && !task.response) co_await task.changed.WaitFor(1h);

  for (int index = 0; index < work.outputs_size() && CanContinue(task); ++index) {
    if (!(co_await StoreCopy(work.outputs(index), task.outputs[index])).ok()) {
      FailTask(task, MakeFailure(absl::StatusCode::kAborted, "the output was deleted"));
    }
  }
  if (CanContinue(task)) ReportCopies(task);
}

Task<void> Node::RunStep(TaskState& task, const proto::TaskStep& step) {
  const TimePoint end_time = now() + timeline().DrawDuration(10ms, kMaxFlowDuration);
  Rows rows(step.row_count(), std::string(step.length(), 0));
  for (const proto::StepInput& input : step.inputs()) {
    if (!co_await FoldInput(task, step, input, rows)) co_return;
  }
  if (step.length() > 0 && timeline().DrawChance(world_.bit_flip_probability)) {
    rows.front().front() ^= 1;
    world_.Count("bit_flip");
  }
  co_await SleepUntil(end_time);
  while (CanContinue(task) && !HoldsLease(task)) co_await Sleep(kLeaseCheckInterval);
  if (!CanContinue(task)) co_return;
  DeliverRows(task, step, rows);
  if (--task.running_step_count == 0) task.changed.NotifyAll();
}

Task<bool> Node::FoldInput(TaskState& task, const proto::TaskStep& step,
                           const proto::StepInput& input, Rows& rows) {
  Rows input_rows;
  if (input.has_flow()) {
    while (!task.received_rows.contains(input.flow().index())) {
      if (task.response) co_return false;
      co_await task.changed.WaitFor(1h);
    }
    input_rows = task.received_rows[input.flow().index()];
  } else {
    const auto& source = task.request.task().sources(static_cast<int>(input.source_index()));
    const std::optional<std::string> payload = ReadCopy(source.copy_id(), source.length());
    if (!payload) {
      FailTask(task, MakeBadCopyFailure(source.copy_id()));
      co_return false;
    }
    input_rows = {payload->substr(std::min(step.offset(), payload->size()), step.length())};
  }
  for (size_t row = 0; row < rows.size(); ++row) {
    if (input.coefficients().empty()) {
      XorBytes(input_rows[row], rows[row].data());
    } else {
      const std::array coefficient = {static_cast<uint8_t>(input.coefficients()[row])};
      RowEncoder(coefficient).Fold(input_rows.front(), std::array{rows[row].data()});
    }
  }
  co_return true;
}

void Node::DeliverRows(TaskState& task, const proto::TaskStep& step, const Rows& rows) {
  for (const proto::StepOutput& output : step.outputs()) {
    if (!output.has_flow()) {
      std::string& copy = task.outputs[output.output_index()];
      const size_t offset = std::min(step.offset(), copy.size());
      rows[output.first_row()].copy(copy.data() + offset, copy.size() - offset);
      continue;
    }
    const proto::TaskFlow& flow = output.flow();
    Rows sent(rows.begin() + output.first_row(),
              rows.begin() + output.first_row() + flow.row_count());
    for (std::string& row : sent) row.resize(flow.row_length());
    Node& peer = *world_.nodes[flow.peer_node_id()];
    const TimePoint departure_time =
        std::max({timeline().now(), cannot_send_until, peer.cannot_receive_until});
    timeline().ScheduleAt(
        departure_time + 1ms,
        [&peer, task_id = task.request.task_id(), index = flow.index(), sent] {
          TaskState& peer_task = peer.GetTask(task_id);
          peer_task.received_rows[index] = sent;
          peer_task.changed.NotifyAll();
        },
        &peer);
    task.active_flows.erase(flow.index());
  }
}

void Node::ReportCopies(TaskState& task) {
  const proto::NodeTask& work = task.request.task();
  std::vector<std::pair<std::string, uint64_t>> copies;
  for (const proto::OutputCopy& output : work.outputs())
    copies.emplace_back(output.copy_id(), output.length());
  for (const uint32_t index : work.verified_source_indexes()) {
    const proto::SourceCopy& source = work.sources(static_cast<int>(index));
    copies.emplace_back(source.copy_id(), source.length());
  }
  proto::RunTaskResponse response;
  response.set_incarnation(incarnation_);
  for (const auto& [copy_id, length] : copies) {
    const std::optional<std::string> payload = ReadCopy(copy_id, length);
    if (!payload) return FailTask(task, MakeBadCopyFailure(copy_id));
    *response.add_reports() = MakeReport(copy_id, *payload);
  }
  task.response = std::move(response);
  running_task_ids_.erase(task.request.task_id());
  task.changed.NotifyAll();
}

Task<absl::StatusOr<proto::VerifyCopiesResponse>> Node::VerifyCopies(
    proto::VerifyCopiesRequest request) {
  proto::VerifyCopiesResponse response;
  response.set_incarnation(incarnation_);
  for (const proto::SourceCopy& copy : request.copies()) {
    proto::VerifyCopiesResponse::Result& result = *response.add_results();
    if (const auto payload = ReadCopy(copy.copy_id(), copy.length())) {
      *result.mutable_report() = MakeReport(copy.copy_id(), *payload);
    } else {
      *result.mutable_failure() = MakeBadCopyFailure(copy.copy_id());
    }
  }
  co_return response;
}

Task<absl::StatusOr<proto::ShortenCopyResponse>> Node::ShortenCopy(
    proto::ShortenCopyRequest request) {
  proto::ShortenCopyResponse response;
  response.set_incarnation(incarnation_);
  std::string payload;
  for (const auto& part : ListShortenedSources(request)) {
    const auto source = ReadCopy(part.source().copy_id(), part.source().length());
    if (!source) {
      *response.mutable_failure() = MakeBadCopyFailure(part.source().copy_id());
      co_return response;
    }
    CO_ASSIGN_OR_RETURN(const ByteRanges ranges, DecodeRanges(part.kept_runs()));
    for (const ByteRange& range : ranges) payload.append(*source, range.begin, range.length());
  }
  payload += request.trailer();
  world_.invariants->RecordPayload(request.output().block_id(), payload);
  CO_RETURN_IF_ERROR(co_await StoreCopy(request.output(), payload));
  *response.mutable_report() = MakeReport(request.output().copy_id(), payload);
  co_return response;
}

}  // namespace stripeline::simulation
