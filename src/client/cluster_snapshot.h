#pragma once

#include <memory>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

// Returns the node's base port.
inline Address GetNodeAddress(const proto::NodeRecord& node) {
  return {.host = node.declaration().host(),
          .port = static_cast<uint16_t>(node.declaration().port()),
          .name = node.declaration().name()};
}

// An immutable cluster view, which any thread may read. Consecutive snapshots share the parts that
// have not changed, including topology().
class ClusterSnapshot {
 public:
  const proto::ClusterRecord& cluster() const { return cluster_; }
  const proto::SpaceCounters& space() const { return space_; }
  const Topology& topology() const { return *topology_; }

  // `node` must be below topology().node_count().
  const proto::NodeRecord& node(NodeId node) const { return *records_[node]; }
  const proto::NodeStatus& status(NodeId node) const { return *statuses_[node]; }
  Address GetAddress(NodeId node_id) const { return GetNodeAddress(node(node_id)); }

 private:
  friend class ClusterViewWatcher;

  proto::ClusterRecord cluster_;
  proto::SpaceCounters space_;
  std::shared_ptr<const Topology> topology_;
  std::vector<std::shared_ptr<const proto::NodeRecord>> records_;
  std::vector<std::shared_ptr<const proto::NodeStatus>> statuses_;
};

}  // namespace stripeline
