#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "repair/group_placement.h"

namespace stripeline {

// `state` is that of the leader's directory. The session of a stalled node outlasts its heartbeats
// by seconds, which repair does not wait for.
inline bool CanRunRepairs(const NodeState& state, const proto::NodeStatus& status) {
  return state.alive && (!state.is_stalled || status.alive());
}

// Tracks how long each node and disk has been out of service, and decides from that which copies
// to replace. Not thread-safe.
class OutageTable {
 public:
  // `repair_delays` is indexed by loss margin and does not decrease. Its last entry serves all
  // higher margins.
  explicit OutageTable(std::vector<Duration> repair_delays)
      : repair_delays_(std::move(repair_delays)) {}

  // `view` is complete. In `topology`, a node is alive if it can run tasks. Returns the nodes
  // whose change may affect a loss margin or the results below.
  std::vector<NodeId> Update(const proto::ClusterView& view, const Topology& topology,
                             TimePoint now);

  // Returns the nodes whose live copies of `group` are to be replaced now: they are on a draining
  // or failed disk, or have been unavailable for the delay of the group's loss margin. Nodes in
  // maintenance are exempt, except for those without which the margin would stay at 0. The nodes
  // of a rack are not noticed or drained at the same instant, so one decode replaces all pieces
  // that are down in the rack of a lost one.
  std::set<NodeId> ListLeavingNodes(const ProtectionGroup& group, const Topology& topology) const;
  std::set<NodeId> ListLeavingNodes(const GroupPlacement& group, int loss_margin) const;

  // Returns the disks of `node` that have been unavailable for the shortest delay.
  DiskMask GetLostDisks(NodeId node) const;
  DiskMask GetDrainingDisks(NodeId node) const;
  // True if the node, or one of its disks, has a drain that has not ended.
  bool IsDraining(NodeId node) const;

  // Returns the number of nodes that have been down for the shortest delay, outside maintenance.
  size_t CountLostNodes() const;

 private:
  // Outages are measured in the number of `repair_delays_` that have passed.
  struct NodeCondition {
    bool is_down = false;
    bool is_draining = false;
    RackId rack = kNoRack;
    size_t passed_delay_count = 0;
    bool is_in_maintenance = false;
    std::map<DiskIndex, size_t> passed_disk_delay_counts;  // Of the unavailable disks.
    DiskMask draining_disks;

    bool operator==(const NodeCondition&) const = default;
  };
  struct NodeOutage {
    NodeCondition condition;
    // Since when it has sent no heartbeat, been unable to run tasks, and been without each disk.
    std::optional<TimePoint> silent_since;
    std::optional<TimePoint> unusable_since;
    std::map<DiskIndex, std::optional<TimePoint>> disks_unavailable_since;
  };

  void AddRackNeighbors(const GroupPlacement& stripe, std::set<NodeId>& leaving_nodes) const;
  size_t CountPassedDelays(Duration duration) const;
  void UpdateDisks(const proto::NodeRecord& node, const proto::NodeStatus& status, TimePoint now,
                   NodeOutage& outage) const;

  std::vector<Duration> repair_delays_;
  std::vector<NodeOutage> nodes_;
};

}  // namespace stripeline
