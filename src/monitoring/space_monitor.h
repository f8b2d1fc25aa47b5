#pragma once

#include <optional>

#include "client/cluster_view.h"
#include "client/meta_groups.h"
#include "monitoring/space_report.h"

namespace stripeline {

// Asks the metadata service, so it needs no archiver. Returns within a few seconds.
Task<SpaceReport> FetchSpaceReport(MetaGroups& groups, const ClusterViewWatcher& cluster);

// Records the history of disk space in the root group, and keeps a report for the metrics. Used
// from the leader's event loop; it and its arguments live until the process ends.
class SpaceMonitor {
 public:
  SpaceMonitor(MetaGroups& groups, const ClusterViewWatcher& cluster)
      : groups_(groups), cluster_(cluster) {}

  Task<void> RunForever();

  // The oldest deletion is as of the latest poll.
  SpaceReport GetReport() const;

 private:
  Task<void> RecordSample();

  MetaGroups& groups_;
  const ClusterViewWatcher& cluster_;
  std::optional<proto::SpaceHistory> history_;  // Absent until it is loaded.
  OldestDeletion oldest_deletion_;
};

}  // namespace stripeline
