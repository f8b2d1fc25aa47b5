#pragma once

#include <map>

#include "maintenance/maintenance.h"
#include "repair/disk_drain.h"

namespace stripeline {

// Marks draining nodes and disks as drained once no metadata group needs a file on them. Used from
// one event loop; it and `services` live until the process ends.
class DrainFinisher {
 public:
  explicit DrainFinisher(const MaintenanceServices& services) : services_(services) {}

  Task<void> RunForever();

 private:
  Task<absl::Status> CheckNode(NodeId node);
  // Returns whether a block of any metadata group has a copy on `disks` of `node`.
  Task<absl::StatusOr<bool>> HoldsBlocks(NodeId node, DiskMask disks);
  Task<absl::Status> PurgeTombstones(const proto::ListCopiesResponse& page);
  // For a node that holds no block.
  Task<absl::Status> FinishDrain(NodeId node);
  // Likewise for the draining ones of `empty_disks`.
  Task<absl::Status> FinishDiskDrains(NodeId node, DiskMask empty_disks);

  const MaintenanceServices& services_;
  // A node that is drained and down has its new tombstones purged at this time.
  std::map<NodeId, TimePoint> next_purge_times_;
  // The draining disks that held files but no block at the last check of their node.
  std::map<NodeId, std::map<DiskIndex, DiskDrain>> disk_drains_;
};

}  // namespace stripeline
