#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "metadata/reader.h"
#include "metalog/read_snapshot.h"

namespace stripeline {

// Answers the nodes' heartbeats with two reads of the store per snapshot, and not per heartbeat.
// Use a new one in each term of a writer.
class HeartbeatResponder {
 public:
  // Returns the serialized response, or FailedPrecondition unless the node has the request's
  // incarnation in `snapshot`.
  absl::StatusOr<std::string> Answer(const ReadSnapshot& snapshot,
                                     const proto::NodeHeartbeatRequest& request);

 private:
  struct CachedNode {
    uint64_t topology_version = 0;  // At which the store last had `record_bytes`.
    std::string record_bytes;
    proto::NodeRecord record;
    uint32_t checksum = 0;
  };

  // Returns nullptr for an unknown node.
  const CachedNode* FindNode(const ReadSnapshot& snapshot, NodeId node_id);

  std::weak_ptr<const KeyValueReader> snapshot_;  // The one that the members below reflect.
  proto::ClusterRecord cluster_;
  absl::flat_hash_map<NodeId, CachedNode> nodes_;
  proto::NodeHeartbeatResponse response_;
};

}  // namespace stripeline
