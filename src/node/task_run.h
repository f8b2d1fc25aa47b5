#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "net/async.h"
#include "node/node_context.h"
#include "node/step_runner.h"
#include "proto/node.pb.h"

namespace stripeline {

constexpr IoClass GetIoClass(TaskClass task_class) {
  return task_class == TaskClass::kArchival ? IoClass::kArchival : IoClass::kRepair;
}

struct TaskBufferSizes {
  uint64_t segment_bytes = 0;  // Of all rows of a step.
  uint64_t queue_bytes = 0;    // Of each flow.
};

// Where a task's connections come from, and where they go when their flows have ended.
struct ConnectionOwners {
  FlowConnectionCache* outgoing = nullptr;
  std::function<void(IncomingFlow)> finish_flow;
};

// One valid task on this node, from its start to its reports. Used from one event loop, except
// for the constructor, the destructor and lease().
class TaskRun {
 public:
  TaskRun(NodeContext& context, proto::RunTaskRequest request, TaskClass task_class,
          TaskBufferSizes sizes, ConnectionOwners connections);

  // Returns an upper bound of the memory that `task` needs, whatever the length of its pieces.
  static uint64_t EstimateMemoryBytes(const proto::NodeTask& task, TaskBufferSizes sizes);

  // Runs the flows, steps and verifications. Returns when all have ended and unfinished files are
  // removed.
  Task<void> Run();

  // Resets every socket before it returns, and makes Run end. The first error is kept.
  void Fail(const absl::Status& status);

  // Ignores grants of an earlier `repetition` than the latest, and flows that this node does not
  // send.
  void ApplyGrants(const google::protobuf::RepeatedPtrField<proto::FlowGrant>& grants,
                   uint32_t repetition);
  // Returns when the grants that were applied before the call may be confirmed.
  Task<void> WaitUntilGrantsHold() const;

  // Takes `flow` if the task expects it.
  absl::Status AttachFlow(IncomingFlow& flow);

  // Waits for the result, or only until the task has sent all of at least one flow.
  Task<proto::RunTaskResponse> WaitUntilSent();
  Task<proto::RunTaskResponse> WaitForResult();

  GrantLease lease() const { return {.epoch = request_.epoch(), .session = request_.session()}; }
  const absl::Status& status() const { return ports_.status; }

 private:
  void AddSender(const proto::TaskFlow& flow, TaskClass task_class);
  TimePoint ApplyGrant(const proto::FlowGrant& grant);
  absl::Status FindFiles();
  bool IsFoldedFromStart(uint32_t source_index) const;

  Task<void> RunParts();
  Task<absl::Status> WatchDisks();
  Task<void> FailOnError(Task<absl::Status> work);
  Task<absl::Status> Send(const proto::TaskFlow& flow);
  Task<absl::Status> Receive(const proto::TaskFlow& flow);
  Task<void> RunSteps();
  Task<absl::Status> CommitOutput(size_t index);
  Task<absl::Status> RunStep(const proto::TaskStep& step);
  // `index` is into NodeTask::verified_source_indexes.
  Task<absl::Status> VerifyKeptSource(size_t index);

  bool has_result() const { return is_finished_ || !ports_.status.ok(); }
  // Call once, when the task has its result.
  void RecordWaits();
  proto::RunTaskResponse MakeResponse() const;

  NodeContext& context_;
  const proto::RunTaskRequest request_;
  const uint64_t incarnation_;
  const TimePoint start_time_ = Clock::now();
  const Duration earlier_lapse_time_;
  const JobPriority priority_;
  const TaskBufferSizes sizes_;
  const ConnectionOwners connections_;
  std::vector<const proto::TaskFlow*> incoming_flows_;
  std::vector<const proto::TaskFlow*> outgoing_flows_;
  TaskPorts ports_;

  uint32_t repetition_ = 0;
  TimePoint confirmation_time_;
  size_t sent_flow_count_ = 0;
  bool is_finished_ = false;
  Event steps_ended_;
  Duration timer_delay_{};
  Duration step_disk_time_{};
  Duration report_time_{};        // The longest sync or verification of a copy.
  proto::RunTaskResponse times_;  // As of the result.
  std::vector<proto::CopyReport> output_reports_;
  std::vector<proto::CopyReport> source_reports_;
  Condition progressed_;
};

}  // namespace stripeline
