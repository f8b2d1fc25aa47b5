#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <utility>

#include "maintenance/maintenance.h"
#include "maintenance/repairer.h"
#include "maintenance/scrubber.h"
#include "repair/disk_drain.h"

namespace stripeline {

// Feeds the repairer from four indexes of the metadata: damaged and misplaced blocks, the copies on
// lost and draining nodes, and the stripes with deleted data. Each scan runs a bounded fraction of
// the time. Used from one event loop; it and its arguments live until the process ends.
class RepairFinder {
 public:
  RepairFinder(const MaintenanceServices& services, Repairer& repairer, Scrubber& scrubber)
      : services_(services), repairer_(repairer), scrubber_(scrubber) {}

  void Start();

 private:
  using Scan = Task<absl::Status> (RepairFinder::*)();

  Task<void> RepeatScan(Scan scan, Duration min_interval);
  Task<absl::Status> ScanDamagedBlocks();
  Task<absl::Status> ScanMisplacedBlocks();
  Task<absl::Status> ScanLeavingNodes();
  Task<absl::Status> UpdateOutages();

  // Queues the groups that are due for repair and have a copy on one of `disks`. Returns those of
  // `disks` that hold a copy of a block.
  Task<absl::StatusOr<DiskMask>> ScanNode(NodeId node, DiskMask disks);
  Task<absl::Status> EnqueueBlocks(std::vector<std::string> block_ids);
  Task<absl::Status> EnqueueMisplacedBlocks(const proto::ListBlocksResponse& page,
                                            size_t replicas_in_rack);
  Task<absl::Status> PurgeTombstones(const proto::ListCopiesResponse& page);
  // Marks a draining node that holds no block as drained.
  Task<absl::Status> FinishDrain(NodeId node);
  // Likewise for the draining ones of `empty_disks`.
  Task<absl::Status> FinishDiskDrains(NodeId node, DiskMask empty_disks);

  const MaintenanceServices& services_;
  Repairer& repairer_;
  Scrubber& scrubber_;
  absl::flat_hash_set<std::string> damaged_copy_ids_;  // As of the last scan.
  // The leaving disks that held nothing at the last scan of their node, and when to look again.
  std::map<NodeId, std::pair<DiskMask, TimePoint>> empty_scans_;
  // The draining disks that held files but no block at the last scan of their node.
  std::map<NodeId, std::map<DiskIndex, DiskDrain>> disk_drains_;
};

}  // namespace stripeline
