#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "repair/protection_group.h"

namespace stripeline {

// Tracks how long each node and disk has been out of service, and decides from that which copies
// to replace. Not thread-safe.
class OutageTable {
 public:
  // `repair_delays` is indexed by loss margin and does not decrease. Its last entry serves all
  // higher margins.
  explicit OutageTable(std::vector<Duration> repair_delays)
      : repair_delays_(std::move(repair_delays)) {}

  // `view` is complete. In `topology`, a node is alive if it can run tasks.
  void Update(const proto::ClusterView& view, const Topology& topology, TimePoint now);

  // Returns the nodes whose live copies of `group` are to be replaced now: they are on a draining
  // or failed disk, or have been unavailable for the delay of the group's loss margin. Nodes in
  // maintenance are exempt, except for those without which the margin would stay at 0.
  std::set<NodeId> ListLeavingNodes(const ProtectionGroup& group, const Topology& topology) const;

  // Returns the disks of `node` that may hold such copies.
  DiskMask GetLeavingDisks(NodeId node) const;

  // Returns the number of nodes that have been down for the shortest delay, outside maintenance.
  size_t CountLostNodes() const;

 private:
  struct NodeOutage {
    Duration duration{};
    bool is_in_maintenance = false;
    std::map<DiskIndex, Duration> disk_durations;
    DiskMask draining_disks;
    // Since when it has sent no heartbeat, been unable to run tasks, and been without each disk.
    std::optional<TimePoint> silent_since;
    std::optional<TimePoint> unusable_since;
    std::map<DiskIndex, std::optional<TimePoint>> disks_unavailable_since;
  };

  static void UpdateDisks(const proto::NodeRecord& node, const proto::NodeStatus& status,
                          TimePoint now, NodeOutage& outage);

  std::vector<Duration> repair_delays_;
  std::vector<NodeOutage> nodes_;
};

}  // namespace stripeline
