#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "client/cluster_view.h"
#include "client/meta_client.h"
#include "monitoring/progress_meter.h"
#include "placement/placement.h"
#include "proto/archiver.pb.h"
#include "repair/protection_group.h"

namespace stripeline {

// Counts the blocks and stripes that lack redundancy, from the indexes of the damaged blocks and of
// the copies on unavailable nodes and disks. Used from one event loop; it and its arguments live
// until the process ends.
class RedundancyMonitor {
 public:
  RedundancyMonitor(MetaClient& meta, ClusterViewWatcher& cluster,
                    const PlacementOptions& placement)
      : meta_(meta), cluster_(cluster), placement_(placement) {}

  // Counts repeatedly, for a bounded fraction of the time.
  Task<void> RunForever();

  // Returns once a count that started after this call has finished, or after a timeout.
  Task<void> Refresh();

  // Returns the latest finished count.
  proto::RedundancyReport GetReport() const;

 private:
  struct Count {
    proto::RedundancyReport report;
    absl::flat_hash_set<size_t> group_hashes;
  };

  Task<absl::Status> CountGroups(Count& count);
  Task<absl::Status> AddBlocks(std::vector<std::string> block_ids, Count& count);
  void CountGroup(const ProtectionGroup& group, Count& count) const;
  void Publish(proto::RedundancyReport report, TimePoint start_time);

  MetaClient& meta_;
  ClusterViewWatcher& cluster_;
  PlacementOptions placement_;
  proto::RedundancyReport report_;
  TimePoint count_start_time_;  // Of `report_`.
  Condition report_changed_;
  Event is_requested_;
  // The sum of the decreases of the backlog since it was last empty.
  uint64_t repaired_bytes_ = 0;
  ProgressMeter meter_;
};

// Return texts such as "12 blocks and 3 stripes degraded" and "1.2 GiB to rebuild, about 4m".
std::string DescribeRedundancy(const proto::RedundancyReport& report);
std::string DescribeRepairBacklog(const proto::RedundancyReport& report);

}  // namespace stripeline
