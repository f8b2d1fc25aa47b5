#pragma once

// How the commands that inspect the metadata present nodes, copies, blocks and stripes.

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/command.h"
#include "client/cluster_view.h"
#include "client/meta_client.h"

namespace stripeline {

// A command's connection to `meta`. Call `cluster.Refresh()` before using the view.
struct MetaConnection {
  explicit MetaConnection(const ClientContext& context)
      : meta(context.executor, context.tls, context.config), cluster(context.executor, meta) {}

  MetaClient meta;
  ClusterViewWatcher cluster;
};

// Returns "up", "reconciling", "down", "draining" or "drained".
std::string GetNodeStateName(const ClusterViewWatcher& cluster, NodeId node_id);

// Returns {"id", "node", "rack", "state", "file"}.
nlohmann::json DescribeCopy(const ClusterViewWatcher& cluster, NodeId node_id,
                            const std::string& copy_id, proto::CopyState state);

nlohmann::json DescribeBlock(const ClusterViewWatcher& cluster, const proto::BlockRecord& block);

// Each piece shows its live copy, or a damaged one if it has none, and lists its "spares".
nlohmann::json DescribeStripe(const ClusterViewWatcher& cluster, const proto::StripeDetail& detail);

}  // namespace stripeline
