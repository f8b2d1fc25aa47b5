#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/cluster_view.h"
#include "monitoring/group_health.h"
#include "monitoring/process_health.h"
#include "monitoring/space_report.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// What any archiver, also a standby, finds out for its status page.
struct ClusterReport {
  // Why the metadata service does not answer. If set, the nodes and the history are absent.
  std::string metadata_error;
  std::vector<RoleHealth> roles;
  std::vector<ProcessHealth> disks;
  GroupHealth groups;
  std::optional<SpaceReport> space;
  std::vector<proto::JobStatus> history;  // Newest first.
};

// Returns within a few seconds, whatever is down.
Task<ClusterReport> CollectClusterReport(const ClusterConfig& config, MetaGroups& groups);

}  // namespace stripeline
