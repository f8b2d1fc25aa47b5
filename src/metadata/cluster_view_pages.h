#pragma once

// Thousands of nodes with many disks each make a cluster view exceed one RPC.

#include "base/status.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Reduces a whole `view` to the page that starts at `first_node_id`.
void TrimToPage(proto::ClusterView& view, uint32_t first_node_id);

// Adds the next `page` to `view`, which keeps the topology_version of its first page, so that the
// next poll fetches any change made in between. Returns Unavailable if the pages do not fit.
absl::Status AppendPage(proto::ClusterView page, proto::ClusterView& view);

}  // namespace stripeline
