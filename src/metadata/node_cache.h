#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <utility>

#include "metadata/reader.h"

namespace stripeline::metadata {

// Parsed node records, kept while the topology version stays the same. Every change of a node
// record increases that version. Use one cache for one history of the store only: a new writer may
// reuse the versions that its predecessor did not commit.
class NodeCache {
 public:
  // Empties the cache unless its records are those of `state`. Call it before GetNode.
  void Validate(const Reader& state) {
    Validate(state.GetOrDefault<proto::ClusterRecord>(kClusterKey));
  }
  void Validate(const proto::ClusterRecord& cluster) {
    const uint64_t version = cluster.topology_version();
    if (std::exchange(topology_version_, version) != version) nodes_.clear();
  }

  // As Reader::GetNode. The record lives until the cache is emptied.
  absl::StatusOr<const proto::NodeRecord*> GetNode(const Reader& state, NodeId node_id) {
    if (const auto entry = nodes_.find(node_id); entry != nodes_.end()) return &entry->second;
    ASSIGN_OR_RETURN(proto::NodeRecord node, state.GetNode(node_id));
    return &nodes_.emplace(node_id, std::move(node)).first->second;
  }

 private:
  uint64_t topology_version_ = 0;
  absl::node_hash_map<NodeId, proto::NodeRecord> nodes_;
};

}  // namespace stripeline::metadata
