#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/clock.h"
#include "planning/plan.h"
#include "topology/topology.h"

namespace stripeline {

// Maintains the node states that the planner sees: as reported, less the disk space reserved for
// attempts in flight, and with nodes that recently failed an attempt shown as dead.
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

  // Returns whether every node of `plan` is alive and can store its new pieces.
  bool CanRunPlan(const Plan& plan) const;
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
  };

  void PublishState(NodeId node);

  Topology* topology_;
  std::vector<NodeRecord> nodes_;
  std::vector<NodeId> excluded_nodes_;
  std::map<NodeId, TimePoint> write_suspension_ends_;
};

}  // namespace stripeline
