#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "client/meta_client.h"

namespace stripeline {

// What has changed in the cluster view, each list in the order of the changes.
struct ClusterViewDelta {
  proto::NodeTablePosition position;         // From which to fetch the next delta.
  std::optional<proto::ClusterView> header;  // Without racks, nodes and statuses.
  std::optional<proto::ClusterView> racks;
  std::vector<proto::NodeRecord> records;
  std::vector<std::pair<NodeId, proto::NodeStatus>> liveness;  // Without loads.
  std::vector<std::pair<NodeId, proto::NodeLoad>> loads;
};

// Returns all changes after `poll.position`. A writer without a node table returns every status.
Task<absl::StatusOr<ClusterViewDelta>> FetchClusterViewDelta(MetaClient& meta,
                                                             proto::NodeTablePoll poll,
                                                             TimePoint deadline);

}  // namespace stripeline
