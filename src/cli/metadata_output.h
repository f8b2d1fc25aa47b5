#pragma once

// How the commands that inspect the metadata present nodes, copies, blocks and stripes.

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "client/cluster_view.h"
#include "monitoring/process_health.h"

namespace stripeline {

// Returns the node's disks without the retired ones, and the paths at which it expects one.
nlohmann::json DescribeDisks(const ClusterViewWatcher& cluster, NodeId node_id);

// Returns {"id", "node", "rack", "disk", "state", "file"}.
nlohmann::json DescribeCopy(const ClusterViewWatcher& cluster, NodeId node_id, DiskIndex disk_index,
                            const std::string& copy_id, proto::CopyState state);

nlohmann::json DescribeBlock(const ClusterViewWatcher& cluster, const proto::BlockRecord& block);

// Each piece shows its live copy, or a damaged one if it has none, and lists its "spares".
nlohmann::json DescribeStripe(const ClusterViewWatcher& cluster, const proto::StripeDetail& detail);

}  // namespace stripeline
