#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "repair/group_placement.h"
#include "repair/outage_table.h"

namespace stripeline {

// What the state of the nodes means for one protection group.
struct Assessment {
  uint64_t missing_bytes = 0;   // Of the copies that cannot be read.
  uint64_t draining_bytes = 0;  // Of the others that must leave their disks.
  int8_t loss_margin = 0;
  // The loss margin without the nodes that send heartbeats but have long been unable to run tasks.
  int8_t rank = 0;
  bool is_due = false;  // Repair may have a step for it now.
};

// Holds one state of all nodes and disks, and assesses placements against it. Not thread-safe.
class DamageAssessor {
 public:
  explicit DamageAssessor(std::vector<Duration> repair_delays)
      : outages_(std::move(repair_delays)) {}

  // `view_topology` is that of the complete `view`. In `task_topology` a node is alive if it can
  // run tasks; it is null while that is unknown. Returns the nodes whose groups must be assessed
  // again.
  std::vector<NodeId> Update(const proto::ClusterView& view, const Topology& view_topology,
                             const Topology* task_topology, TimePoint now);

  size_t node_count() const { return nodes_.size(); }
  // A disk is *affected* if it is unavailable, draining or drained.
  DiskMask GetAffectedDisks(NodeId node) const { return GetNode(node).affected_disks; }
  const OutageTable& outages() const { return outages_; }

  // Returns whether one block has enough copies, none of them damaged or on an affected disk.
  bool IsIntact(std::span<const CopyPlacement> copies, bool is_piece) const;
  Assessment Assess(const GroupPlacement& group) const;

 private:
  struct NodeDiskMasks {
    DiskMask unreadable_disks;
    DiskMask lost_disks;  // Includes `unreadable_disks`.
    DiskMask draining_disks;
    DiskMask affected_disks;
    bool is_retiring = false;  // Draining or drained as a whole.

    bool operator==(const NodeDiskMasks&) const = default;
  };

  // A node that is not in the view yet has just registered.
  const NodeDiskMasks& GetNode(NodeId node) const {
    return node < nodes_.size() ? nodes_[node] : intact_node_;
  }
  void AddBlock(std::span<const CopyPlacement> copies, bool is_piece, Assessment& result) const;

  OutageTable outages_;
  std::vector<NodeDiskMasks> nodes_;
  NodeDiskMasks intact_node_;
};

}  // namespace stripeline
