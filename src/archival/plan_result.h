#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "archival/slow_flows.h"
#include "base/clock.h"
#include "base/status.h"
#include "proto/meta.pb.h"
#include "proto/node.pb.h"
#include "topology/topology.h"

namespace stripeline {

// Why a run of a plan failed.
struct PlanFailure {
  // In order of precedence: one failure makes the other tasks fail too, and the most specific one
  // names the cause.
  enum class Kind : uint8_t {
    kInterrupted,  // A task's lease ended, or it was cancelled after another one failed.
    kFlowBroken,   // A peer lost its connection to `node`.
    kTimeout,      // The task of `node` did not finish.
    kTaskError,    // `node` reported an error of its own, such as a full disk.
    kDiskFault,    // `node` cannot write a file, and a retry is unlikely to clear that.
    kNodeLost,     // `node` has no lease or does not answer.
    kBadCopy,      // A copy on `node` is absent or corrupt.
    kRejected,     // The metadata service refused the attempt.
    kCancelled,    // The caller cancelled the run.
  };

  absl::Status status;
  Kind kind = Kind::kInterrupted;
  NodeId node = kNoNode;
  NodeId reporting_node = kNoNode;    // For kFlowBroken, the other end of the flow.
  std::vector<FlowTimes> slow_flows;  // For kTimeout, if the nodes' reports show any.

  // Returns the node that later plans should avoid, or kNoNode.
  NodeId GetFailedNode() const;
  // Returns false if the failure says nothing about the plan's blocks.
  bool CanRecur() const;
};

PlanFailure MakeLostNodeFailure(NodeId node, const absl::Status& cause);
PlanFailure MakeRefusalFailure(NodeId node, const absl::Status& refusal);
PlanFailure MakeTimeoutFailure(NodeId node);

// The times of a task that was sent, for `stripeline archive report`.
struct TaskTiming {
  NodeId node = kNoNode;
  TimePoint sent_at;  // After its wait for the control reserve.
  TimePoint ended_at;
  proto::TaskWaits waits;
};

// What the nodes reported about one run of a plan.
struct PlanResult {
  std::optional<PlanFailure> failure;
  // The copies that were written and synced, or verified, as read back from their files.
  std::vector<proto::VerifiedCopy> copies;
  // Sources that are absent or corrupt. Pass them to ReportBadCopies.
  std::vector<proto::CopyLocation> bad_copies;
  TimePoint started_at;
  std::vector<TaskTiming> task_timings;

  // Keeps the first failure of the highest precedence.
  void AddFailure(PlanFailure candidate);
};

// Adds the reports and bad copies in the final `response` of `task` to `result`. Returns the task's
// failure; a response that lacks one of the task's copies is one.
std::optional<PlanFailure> CollectTaskResponse(NodeId node, const proto::NodeTask& task,
                                               const proto::RunTaskResponse& response,
                                               PlanResult& result);

}  // namespace stripeline
