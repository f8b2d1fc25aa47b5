#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "maintenance/maintenance.h"
#include "maintenance/repairer.h"
#include "maintenance/scrubber.h"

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
  Task<absl::Status> ScanSparseStripes();
  Task<absl::Status> ScanLeavingNodes();
  Task<absl::Status> UpdateLostNodes();

  bool IsLost(NodeId node, TimePoint now);
  // Queues the groups with a copy on `node`, and returns whether there are any.
  Task<absl::StatusOr<bool>> ScanNode(NodeId node);
  Task<absl::Status> EnqueueBlocks(std::vector<std::string> block_ids);
  Task<absl::Status> EnqueueMisplacedBlocks(const proto::ListBlocksResponse& page,
                                            size_t replicas_in_rack);
  Task<absl::Status> PurgeTombstones(const proto::ListCopiesResponse& page);
  // Marks a draining node that holds no block as drained.
  Task<absl::Status> FinishDrain(NodeId node);

  const MaintenanceServices& services_;
  Repairer& repairer_;
  Scrubber& scrubber_;
  absl::flat_hash_set<std::string> damaged_copy_ids_;  // As of the last scan.
  std::set<NodeId> lost_nodes_;
  // Since when each node has sent no heartbeat, and since when it has been unable to run tasks.
  std::map<NodeId, TimePoint> silent_since_;
  std::map<NodeId, TimePoint> unusable_since_;
  // Leaving nodes that held nothing at their last scan, and when to look again.
  std::map<NodeId, TimePoint> next_scan_times_;
};

}  // namespace stripeline
