#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "planning/plan.h"
#include "topology/topology.h"

namespace stripeline {

// A node that has been down for less than this is expected back.
inline constexpr Duration kMaxShortOutage = 60s;

// Maintains the node states that the planner sees: as reported, less the disk space reserved for
// attempts in flight, and with nodes that recently failed an attempt or have stalled for seconds
// shown as dead.
class NodeTracker {
 public:
  // Takes the states in `topology` as reported, and overwrites them from then on.
  explicit NodeTracker(Topology& topology) : topology_(&topology) { ReadReportedStates(); }

  // Call after the topology was replaced.
  void ReadReportedStates();
  void SetReportedState(NodeId node, const NodeState& state);

  // Excludes `node` from plans for a time that doubles with each recent exclusion.
  void ExcludeNode(NodeId node, TimePoint now);
  // Shows `node` as full for longer than the retries of one stripe last. It remains a source.
  void SuspendWrites(NodeId node, TimePoint now);
  void AdvanceTime(TimePoint now);
  // Returns the result of `make_plan`, which runs with `nodes` shown as dead.
  absl::StatusOr<Plan> PlanWithoutNodes(std::span<const NodeId> nodes,
                                        absl::FunctionRef<absl::StatusOr<Plan>()> make_plan);

  // Counts the outage of `node` from the next AdvanceTime(). Otherwise a node that is down from the
  // start is not expected back.
  void ExpectReturn(NodeId node) { outage_starts_.try_emplace(node, TimePoint::max()); }
  // Returns the topology with the nodes that are expected back shown as alive.
  Topology GetExpectedTopology() const;

  // Returns whether every node of `plan` is alive and can store its new pieces.
  bool CanRunPlan(const Plan& plan) const;
  // Returns whether `plan` has a step or keeps a replica on a node that is stalled and alive.
  bool WaitsForStalledNode(const Plan& plan) const;
  size_t CountLiveHolders(const Plan& plan) const;
  void ReserveSpace(const Plan& plan);
  void ReleaseSpace(const Plan& plan);

 private:
  struct NodeRecord {
    NodeState reported;
    uint64_t reserved_bytes = 0;
    bool is_excluded = false;
    Duration exclusion_time{};
    TimePoint exclusion_end;
    bool has_long_stall = false;
  };

  void PublishState(NodeId node);

  Topology* topology_;
  std::vector<NodeRecord> nodes_;
  std::vector<NodeId> excluded_nodes_;
  std::map<NodeId, TimePoint> outage_starts_;  // Of the nodes that are expected back.
  std::map<NodeId, TimePoint> stall_starts_;
  std::map<NodeId, TimePoint> write_suspension_ends_;
};

}  // namespace stripeline
