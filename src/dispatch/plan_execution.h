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
// cancels the other tasks when one fails.
//
// Create it with std::make_shared. Used from one event loop.
class PlanExecution : public std::enable_shared_from_this<PlanExecution> {
 public:
  // Called once for each flow, as soon as its sender can no longer transmit.
  using FlowCallback = std::function<void(size_t flow_index)>;

  // `tasks` come from CompilePlan(), and `flows` are in the order of ListFlows().
  PlanExecution(ControlChannel& channel, std::map<NodeId, proto::NodeTask> tasks,
                std::vector<GrantedFlow> flows, FlowCallback on_flow_end);

  // Returns when every flow has ended. For a node that does not answer, that is when its lease and
  // its sockets have expired. Fails by itself if it takes many times longer than its rates imply.
  Task<PlanResult> Run();

  // For repair, whose flows have a minimum rate. Multiplies the timeout by `factor`, and keeps a
  // change of rates from restarting it. Call it before Run.
  void UseCumulativeTimeout(double factor) { timeout_factor_ = factor; }

  // For a decrease, calls `confirm_decrease` once every sender has applied it or has stopped,
  // unless the run has failed or ended by then.
  void ChangeRates(const RateChange& change, std::function<void()> confirm_decrease);

  // Applies `limit` to each sender until it has confirmed the decreases sent so far, or has
  // stopped.
  void LimitUnconfirmedSenders(const LeaseLimit& limit);

  // Gives a minimum rate, until they end, to the flows that `ledger` now finds behind uploads.
  void GrantMinRates(const LinkLedger& ledger);

  // Makes Run fail with `cause`, unless it has failed already.
  void Cancel(const absl::Status& cause);

 private:
  enum class Phase : uint8_t { kUnsent, kSending, kReporting, kEnded };

  struct TaskState {
    NodeId node = kNoNode;
    proto::RunTaskRequest request;
    proto::RunTaskResponse response;
    NodeSession session;
    Phase phase = Phase::kUnsent;
    TimePoint sent_at;
    bool has_released_flows = false;
    uint64_t decrease_count = 0;
    // The limits that each unconfirmed decrease holds, by its sequence number.
    std::map<uint64_t, std::vector<LeaseLimitHandle>> unconfirmed_decreases;
  };

  Task<void> RunTasks();
  // A commit refuses the reports of a node's earlier incarnation. Replaces those of kept replicas.
  Task<void> RepeatOutdatedVerifications();

  // The steps of a task, in order. Each runs as the callback of the one before.
  void StartTask(TaskState& state);
  void SendTask(TaskState& state);
  void AwaitReports(TaskState& state);
  // Unless `status` is OK or a refusal, the task may still run on its node.
  void EndTask(TaskState& state, const absl::Status& status);
  void ReleaseTask(TaskState& state);

  // Puts the current rates of the node's flows into its request.
  void UpdateGrants(TaskState& state) const;
  // Omits `frame_segments`, which only the first grant carries.
  proto::FlowGrant MakeGrant(uint32_t flow_index) const;
  void ReleaseFlows(TaskState& state);
  void RecordFailure(PlanFailure failure);
  void CancelTask(TaskState& state);
  // Ends the session of a node that did not acknowledge a request, and with it the node's task.
  void AbandonNode(const TaskState& state);
  void ResetDeadline();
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
