#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "planning/plan.h"
#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

// The free space that compaction and repair may plan with. Repair keeps the space that it takes, so
// it leaves half of each disk's reserve to archival and compaction, which free space. Unlike
// archival, both use slow nodes. Not thread-safe.
class SpaceBudget {
 public:
  // Copies the racks, nodes and links. Call UpdateStates afterwards.
  void SetTopology(const Topology& topology);
  // Takes the node states from `topology` and the free space from `view`.
  void UpdateStates(const Topology& topology, const proto::ClusterView& view, TimePoint now);

  // The outputs of a repair count as used until a heartbeat has had time to report them.
  void ReserveOutputs(const Plan& plan);
  void ReleaseOutputs(const Plan& plan, bool are_written, TimePoint now);

  // The addresses are stable.
  const Topology& compaction_topology() const { return compaction_topology_; }
  const Topology& repair_topology() const { return repair_topology_; }

 private:
  void UpdateRepairState(NodeId node);

  Topology compaction_topology_;
  Topology repair_topology_;
  std::vector<uint64_t> withheld_bytes_;                         // By NodeId.
  std::vector<uint64_t> unreported_bytes_;                       // By NodeId.
  std::deque<std::pair<TimePoint, PlanOutput>> recent_outputs_;  // With their expiry times.
};

}  // namespace stripeline
