#include "node/task_run.h"

#include <algorithm>
#include <boost/asio/this_coro.hpp>
#include <utility>

#include "node/copy_report.h"
#include "node/task_failure.h"

namespace stripeline {
namespace {

// Stands for "no limit" when pacing is configured off.
constexpr double kUnpacedBytesPerSecond = 1e11;

constexpr Duration kDiskCheckInterval = 500ms;

uint64_t GetPayloadBytes(const proto::TaskFlow& flow) {
  return flow.row_count() * flow.row_length();
}

}  // namespace

TaskRun::TaskRun(NodeContext& context, proto::RunTaskRequest request, TaskClass task_class,
                 TaskBufferSizes sizes, ConnectionOwners connections)
    : context_(context),
      request_(std::move(request)),
      incarnation_(context.incarnation),
      earlier_lapse_time_(context.grants.GetLapseTime(start_time_)),
      priority_(GetIoClass(task_class), start_time_),
      sizes_(sizes),
      connections_(std::move(connections)) {
  for (const proto::TaskStep& step : request_.task().steps()) {
    for (const proto::StepInput& input : step.inputs()) {
      if (!input.has_flow()) continue;
      incoming_flows_.push_back(&input.flow());
      ports_.receivers.try_emplace(input.flow().index(), input.flow().peer_name(),
                                   GetPayloadBytes(input.flow()), sizes.queue_bytes,
                                   context.metrics.GetTraffic(task_class).received_bytes);
    }
    for (const proto::StepOutput& output : step.outputs()) {
      if (output.has_flow()) AddSender(output.flow(), task_class);
    }
  }
  if (task_class == TaskClass::kRepair) {
    for (auto& [index, sender] : ports_.senders) sender.EnableMinRate();
  }
  ApplyGrants(request_.grants(), request_.repetition());
}

void TaskRun::AddSender(const proto::TaskFlow& flow, TaskClass task_class) {
  const Address peer{
      .host = flow.host(), .port = static_cast<uint16_t>(flow.port()), .name = flow.peer_name()};
  FlowSender::Options options{
      .tls = context_.tls,
      .connections = connections_.outgoing,
      .destination = peer.WithPortOffset(static_cast<int>(task_class)),
      .queue_bytes = sizes_.queue_bytes,
      .holds_lease = [this](TimePoint now) { return context_.grants.Holds(lease(), now); },
      .get_read_drain_time =
          [this, peer](TimePoint now) { return context_.read_backlog.GetDrainTime(peer, now); },
      .sent_bytes = &context_.metrics.GetTraffic(task_class).sent_bytes,
      .reconnections = &context_.metrics.flow_reconnections};
  options.header.task_id = request_.task_id();
  options.header.flow_index = flow.index();
  options.header.payload_bytes = GetPayloadBytes(flow);
  outgoing_flows_.push_back(&flow);
  ports_.senders.try_emplace(flow.index(), std::move(options));
}

uint64_t TaskRun::EstimateMemoryBytes(const proto::NodeTask& task, TaskBufferSizes sizes) {
  uint64_t bytes = task.SpaceUsedLong();
  for (const proto::TaskStep& step : task.steps()) {
    bytes += StepRunner::EstimateMemoryBytes(step, sizes.segment_bytes);
    for (const proto::StepInput& input : step.inputs()) {
      if (!input.has_flow()) continue;
      bytes += FlowReceiver::EstimateMemoryBytes(GetPayloadBytes(input.flow()), sizes.queue_bytes);
    }
    for (const proto::StepOutput& output : step.outputs()) {
      if (!output.has_flow()) continue;
      bytes += FlowSender::EstimateMemoryBytes(GetPayloadBytes(output.flow()), sizes.queue_bytes);
    }
  }
  return bytes;
}

Task<void> TaskRun::Run() {
  if (const absl::Status status = FindFiles(); !status.ok()) {
    Fail(status);
  } else {
    std::vector<Task<void>> parts;
    parts.push_back(RunParts());
    parts.push_back(FailOnError(WatchDisks()));
    co_await WhenAll(std::move(parts));
  }
  ports_.senders.clear();
  ports_.receivers.clear();
  ports_.sources.clear();
  if (!ports_.status.ok()) {
    for (OutputFile& output : ports_.outputs) co_await output.Close();
  }
  ports_.outputs.clear();
}

Task<void> TaskRun::RunParts() {
  std::vector<Task<void>> parts;
  parts.reserve(ports_.outputs.size() + 1);
  for (OutputFile& output : ports_.outputs) parts.push_back(FailOnError(output.Open()));
  parts.push_back(RunSteps());
  output_reports_.resize(ports_.outputs.size());
  source_reports_.resize(request_.task().verified_source_indexes_size());
  for (size_t index = 0; index < output_reports_.size(); ++index) {
    parts.push_back(FailOnError(CommitOutput(index)));
  }
  for (size_t index = 0; index < source_reports_.size(); ++index) {
    parts.push_back(FailOnError(VerifyKeptSource(index)));
  }
  for (const proto::TaskFlow* flow : outgoing_flows_) parts.push_back(FailOnError(Send(*flow)));
  for (const proto::TaskFlow* flow : incoming_flows_) parts.push_back(FailOnError(Receive(*flow)));
  co_await WhenAll(std::move(parts));
  if (!has_result()) RecordWaits();
  is_finished_ = true;
  progressed_.NotifyAll();
}

// A job that hangs in the kernel never reports that its disk was taken out of service.
Task<absl::Status> TaskRun::WatchDisks() {
  while (!has_result()) {
    const TimePoint check_time = Clock::now() + kDiskCheckInterval;
    const bool has_progressed = co_await progressed_.WaitUntil(check_time);
    timer_delay_ += std::max(Duration::zero(), Clock::now() - check_time);
    if (has_progressed) continue;
    for (const ScannedCopy& source : ports_.sources) {
      CO_RETURN_IF_ERROR(source.disk.disk->queue().CheckAvailable());
    }
    for (const OutputFile& output : ports_.outputs) {
      CO_RETURN_IF_ERROR(AttributeToDisk(output.disk().queue().CheckAvailable()));
    }
  }
  co_return absl::OkStatus();
}

void TaskRun::Fail(const absl::Status& status) {
  if (has_result()) return;
  ports_.status = status;
  RecordWaits();
  for (auto& [index, sender] : ports_.senders) {
    (*times_.mutable_transmit_ms())[index] = sender.transmit_time() / 1ms;
    sender.Abort();
  }
  for (auto& [index, receiver] : ports_.receivers) {
    (*times_.mutable_wait_ms())[index] = receiver.GetWaitTime() / 1ms;
    receiver.Abort();
  }
  progressed_.NotifyAll();
}

void TaskRun::ApplyGrants(const google::protobuf::RepeatedPtrField<proto::FlowGrant>& grants,
                          uint32_t repetition) {
  if (repetition < repetition_) return;
  repetition_ = repetition;
  for (const proto::FlowGrant& grant : grants) {
    confirmation_time_ = std::max(confirmation_time_, ApplyGrant(grant));
  }
}

Task<void> TaskRun::WaitUntilGrantsHold() const {
  if (confirmation_time_ > Clock::now()) co_await SleepUntil(confirmation_time_);
}

TimePoint TaskRun::ApplyGrant(const proto::FlowGrant& grant) {
  const auto sender = ports_.senders.find(grant.flow_index());
  if (sender == ports_.senders.end()) return TimePoint::min();
  if (grant.has_min_rate()) sender->second.EnableMinRate();
  if (context_.options.pacing || grant.wire_bytes_per_s() == 0) {
    return sender->second.SetGrant(static_cast<double>(grant.wire_bytes_per_s()),
                                   grant.frame_segments());
  }
  return sender->second.SetGrant(kUnpacedBytesPerSecond, kMaxFrameSegments);
}

absl::Status TaskRun::AttachFlow(IncomingFlow& flow) {
  RETURN_IF_ERROR(ports_.status);
  const uint32_t index = flow.header.flow_index.value();
  if (std::ranges::count(incoming_flows_, index, &proto::TaskFlow::index) == 0) {
    return absl::NotFoundError(absl::StrCat("the task receives no such flow: flow_index=", index));
  }
  if (!is_finished_ && !ports_.receivers.at(index).is_complete()) {
    return ports_.receivers.at(index).Attach(flow);
  }
  // The sender has missed the last acknowledgements.
  connections_.finish_flow(std::move(flow));
  return absl::OkStatus();
}

Task<proto::RunTaskResponse> TaskRun::WaitUntilSent() {
  while (!has_result() && (outgoing_flows_.empty() || sent_flow_count_ < outgoing_flows_.size())) {
    co_await progressed_.Wait();
  }
  co_return MakeResponse();
}

Task<proto::RunTaskResponse> TaskRun::WaitForResult() {
  while (!has_result()) co_await progressed_.Wait();
  co_return MakeResponse();
}

void TaskRun::RecordWaits() {
  FlowSender::WaitTimes longest{.cpu = timer_delay_};
  for (const auto& [index, sender] : ports_.senders) {
    longest.cpu = std::max(longest.cpu, sender.wait_times().cpu);
    longest.network = std::max(longest.network, sender.wait_times().network);
    longest.reads = std::max(longest.reads, sender.wait_times().reads);
  }
  proto::TaskWaits& waits = *times_.mutable_waits();
  waits.set_lease_ms(
      ToMilliseconds(context_.grants.GetLapseTime(Clock::now()) - earlier_lapse_time_));
  waits.set_disk_ms(ToMilliseconds(step_disk_time_ + report_time_));
  waits.set_cpu_ms(ToMilliseconds(longest.cpu));
  waits.set_network_ms(ToMilliseconds(longest.network));
  waits.set_reads_ms(ToMilliseconds(longest.reads));
}

proto::RunTaskResponse TaskRun::MakeResponse() const {
  proto::RunTaskResponse response = times_;
  response.set_incarnation(incarnation_);
  if (has_result()) {
    response.mutable_waits()->set_elapsed_ms(ToMilliseconds(Clock::now() - start_time_));
  }
  if (!ports_.status.ok()) {
    *response.mutable_failure() = ToTaskFailure(ports_.status);
  } else if (!is_finished_) {
    response.set_reports_pending(true);
  } else {
    response.mutable_reports()->Add(output_reports_.begin(), output_reports_.end());
    response.mutable_reports()->Add(source_reports_.begin(), source_reports_.end());
  }
  return response;
}

Task<void> TaskRun::FailOnError(Task<absl::Status> work) {
  if (const absl::Status status = co_await std::move(work); !status.ok()) Fail(status);
}

Task<absl::Status> TaskRun::Send(const proto::TaskFlow& flow) {
  FlowSender& sender = ports_.senders.at(flow.index());
  if (const absl::Status status = co_await sender.Run(); !status.ok()) {
    // The task may have failed while this flow was still connecting.
    sender.Abort();
    co_return AttributeToPeer(status, flow);
  }
  ++sent_flow_count_;
  progressed_.NotifyAll();
  co_return absl::OkStatus();
}

Task<absl::Status> TaskRun::Receive(const proto::TaskFlow& flow) {
  auto connection = co_await ports_.receivers.at(flow.index()).Run();
  CO_RETURN_IF_ERROR(AttributeToPeer(connection.status(), flow));
  connections_.finish_flow(*std::move(connection));
  co_return absl::OkStatus();
}

absl::Status TaskRun::FindFiles() {
  const proto::NodeTask& task = request_.task();
  for (const proto::SourceCopy& source : task.sources()) {
    const bool is_verified =
        std::ranges::count(task.verified_source_indexes(), ports_.sources.size()) > 0;
    ASSIGN_OR_RETURN(ScannedCopy copy,
                     ScannedCopy::Create(context_.disks, priority_, source, is_verified));
    ports_.sources.push_back(std::move(copy));
  }
  for (const proto::OutputCopy& output : task.outputs()) {
    ASSIGN_OR_RETURN(OutputFile file, OutputFile::Create(context_.disks, priority_, output));
    ports_.outputs.push_back(std::move(file));
  }
  return absl::OkStatus();
}

Task<void> TaskRun::RunSteps() {
  std::vector<Task<void>> steps;
  for (const proto::TaskStep& step : request_.task().steps()) {
    steps.push_back(FailOnError(RunStep(step)));
  }
  co_await WhenAll(std::move(steps));
  steps_ended_.Set();
}

Task<absl::Status> TaskRun::RunStep(const proto::TaskStep& step) {
  const Executor executor = co_await asio::this_coro::executor;
  StepRunner runner(executor, step, ports_, sizes_.segment_bytes);
  const absl::Status status = co_await runner.Run();
  step_disk_time_ = std::max(step_disk_time_, runner.disk_wait_time());
  co_return status;
}

Task<absl::Status> TaskRun::CommitOutput(size_t index) {
  co_await steps_ended_.Wait();
  CO_RETURN_IF_ERROR(ports_.status);
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(output_reports_[index], co_await ports_.outputs[index].Commit());
  report_time_ = std::max(report_time_, Clock::now() - start_time);
  co_return absl::OkStatus();
}

bool TaskRun::IsFoldedFromStart(uint32_t source_index) const {
  return std::ranges::any_of(request_.task().steps(), [&](const proto::TaskStep& step) {
    return step.offset() == 0 && std::ranges::any_of(step.inputs(), [&](const auto& input) {
             return input.has_source_index() && input.source_index() == source_index;
           });
  });
}

Task<absl::Status> TaskRun::VerifyKeptSource(size_t index) {
  const uint32_t source_index = request_.task().verified_source_indexes(static_cast<int>(index));
  // What a step reads is digested on the way.
  if (IsFoldedFromStart(source_index)) co_await steps_ended_.Wait();
  CO_RETURN_IF_ERROR(ports_.status);
  const uint32_t crc32c = request_.task().sources(static_cast<int>(source_index)).crc32c();
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(source_reports_[index],
                      co_await VerifySource(ports_.sources[source_index], crc32c));
  report_time_ = std::max(report_time_, Clock::now() - start_time);
  co_return absl::OkStatus();
}

}  // namespace stripeline
