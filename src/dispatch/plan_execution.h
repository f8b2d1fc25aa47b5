#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "archival/plan_result.h"
#include "base/status.h"
#include "dispatch/control_channel.h"
#include "net/async.h"
#include "planning/plan_flows.h"
#include "proto/node.pb.h"
#include "scheduling/transfer.h"

namespace stripeline {

// One run of a plan: sends each node its task under the node's lease, collects the reports, and
// cancels the other tasks when one fails. A task outlasts a stall of its node: if the connection
// breaks while the node's session lasts, the request is repeated.
//
// Create it with std::make_shared. Used from one event loop.
class PlanExecution : public std::enable_shared_from_this<PlanExecution> {
 public:
  using FlowCallback = std::function<void(size_t flow_index)>;

  // `tasks` come from CompilePlan(), and `flows` are in the order of ListFlows(). `on_flow_end` is
  // called once for each flow, as soon as its sender can no longer transmit.
  PlanExecution(ControlChannel& channel, std::map<NodeId, proto::NodeTask> tasks,
                std::vector<GrantedFlow> flows, FlowCallback on_flow_end);

  // Returns when every flow has ended. For a node that does not answer, that is when its lease and
  // its sockets have expired. Fails by itself if it takes many times longer than its rates imply,
  // unless it is advancing in the queue of a disk.
  Task<PlanResult> Run();

  // For repair, whose flows have a minimum rate. Multiplies the timeout by `factor`, and keeps a
  // change of rates from restarting it. Call it before Run.
  void UseCumulativeTimeout(double factor) { timeout_factor_ = factor; }

  // For a decrease, calls `confirm_decrease` for each of its flows once the sender has applied it,
  // unless the flow ends first.
  void ChangeRates(const RateChange& change, const FlowCallback& confirm_decrease);

  // Applies `limit` to each sender until it has confirmed the decreases sent so far, or has
  // stopped.
  void LimitUnconfirmedSenders(const LeaseLimit& limit);

  // Gives a minimum rate, until they end, to the flows that `ledger` now finds behind uploads.
  void GrantMinRates(const LinkLedger& ledger);

  // Makes Run fail with `cause`, unless it has failed already.
  void Cancel(const absl::Status& cause);

 private:
  enum class Phase : uint8_t { kUnsent, kSending, kReporting, kReconnecting, kEnded };

  struct Decrease {
    std::vector<uint32_t> flow_indexes;
    FlowCallback confirm;
    std::vector<LeaseLimitHandle> limits;
  };

  struct TaskState {
    NodeId node = kNoNode;
    proto::RunTaskRequest request;
    proto::RunTaskResponse response;
    NodeSession session;
    Phase phase = Phase::kUnsent;
    TimePoint sent_at;
    bool has_released_flows = false;
    bool is_cancelled = false;  // The node has confirmed that.
    uint64_t decrease_count = 0;
    std::map<uint64_t, Decrease> unconfirmed_decreases;  // By sequence number.
    // Set from when the connection breaks until the node answers on a new one.
    std::optional<TimePoint> disconnected_at;
    TimePoint reconnected_at;  // When the latest attempt began.
  };

  Task<void> RunTasks();
  // A commit refuses the reports of a node's earlier incarnation. Replaces those of kept replicas.
  Task<void> RepeatOutdatedVerifications();

  // The steps of a task, in order. Each runs as the callback of the one before.
  void StartTask(TaskState& state);
  void SendTask(TaskState& state);
  void OnTaskResponse(TaskState& state, const absl::Status& status);
  void AwaitReports(TaskState& state);
  // Returns whether the node of a broken connection may only have stalled.
  bool MayReconnect(const TaskState& state) const;
  void RepeatTask(TaskState& state);
  // Unless `status` is OK or a refusal, the task may still run on its node.
  void EndTask(TaskState& state, const absl::Status& status);
  void ReleaseTask(TaskState& state);

  // Puts the current rates of the node's flows into its request.
  void UpdateGrants(TaskState& state) const;
  // Omits `frame_segments`, which only the first grant carries.
  proto::FlowGrant MakeGrant(uint32_t flow_index) const;
  // Its answer confirms all earlier decreases.
  void SendGrants(TaskState& state, proto::SetRatesRequest::TaskGrants grants);
  void ReleaseFlows(TaskState& state);
  void RecordFailure(PlanFailure failure);
  void CancelTask(TaskState& state);
  // Ends the session of a node that did not acknowledge a request, and with it the node's task.
  void AbandonNode(const TaskState& state);
  void ResetDeadline();
  void ExtendDeadlineBehindDisks();
  std::vector<FlowTimes> CollectFlowTimes() const;

  ControlChannel& channel_;
  uint64_t task_id_;
  proto::AwaitTaskRequest await_request_;
  proto::CancelTasksRequest cancel_request_;
  std::vector<TaskState> tasks_;
  std::vector<GrantedFlow> flows_;
  FlowCallback on_flow_end_;
  size_t running_task_count_ = 0;
  Event all_tasks_ended_;
  std::optional<double> timeout_factor_;
  Duration timeout_{};  // Of a whole run at the current rates.
  TimePoint deadline_;
  PlanResult result_;
};

}  // namespace stripeline
