#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "archival/plan_result.h"
#include "base/clock.h"
#include "proto/job_profile.pb.h"
#include "scheduling/transfer.h"

namespace stripeline {

// A part of an attempt's time, and the node that caused it, if one did.
struct WaitSpan {
  proto::AttemptWait wait = proto::WAIT_SENDING;
  Duration duration{};
  NodeId node = kNoNode;
};

// Divides the time of one attempt among the values of AttemptWait.
//
// The granted rates say how long the flows had to take, and how long they were held. What they took
// beyond that is divided among the waits that their nodes report.
class AttemptTimer {
 public:
  struct TimedFlow {
    Flow flow;
    FlowCost cost;
    double rate = 0;
    double sent_bytes = 0;  // The wire bytes that the grants have allowed so far.
    TimePoint first_granted_at = TimePoint::max();
    TimePoint ended_at = TimePoint::max();

    bool has_ended() const { return ended_at != TimePoint::max(); }
  };

  AttemptTimer(std::span<const GrantedFlow> flows, TimePoint now);

  // Brings `sent_bytes` of the flows up to `now`.
  void AdvanceTime(TimePoint now);
  void ChangeRates(std::span<const FlowRate> rates, TimePoint now);
  // `node` is needed next and silent from `now` on, or kNoNode if none is any longer.
  void SetStalledNode(NodeId node, TimePoint now);
  void EndFlow(size_t flow_index, TimePoint now);
  // Also ends the remaining flows.
  void EndRun(const PlanResult& result, TimePoint now);

  // Returns consecutive spans from the admission until `now`. A stall begins when it was set. The
  // order of the transfer's other spans is not measured: held, sending, and then the delays.
  std::vector<WaitSpan> ListSpans(TimePoint now) const;

  TimePoint admitted_at() const { return admitted_at_; }
  std::span<const TimedFlow> flows() const { return flows_; }

 private:
  struct Stall {
    TimePoint started_at;
    Duration duration{};
    NodeId node = kNoNode;
  };

  // Returns the parts of the stalls between `start` and `end`.
  std::vector<Stall> ListStalls(TimePoint start, TimePoint end) const;
  std::vector<WaitSpan> ListTransferSpans(TimePoint start, TimePoint end) const;
  void AddVerificationSpans(TimePoint start, TimePoint end, std::vector<WaitSpan>& spans) const;
  bool IsFlowEndpoint(NodeId node) const;

  std::vector<TimedFlow> flows_;
  std::vector<TaskTiming> tasks_;
  TimePoint admitted_at_;
  TimePoint advanced_at_;
  TimePoint run_started_at_;
  TimePoint run_ended_at_ = TimePoint::max();
  Duration sending_time_{};
  Duration held_time_{};
  NodeId stalled_node_ = kNoNode;
  std::vector<Stall> stalls_;  // Oldest first. The last one continues while `stalled_node_` is set.
};

}  // namespace stripeline
