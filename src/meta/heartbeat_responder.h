#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "metadata/node_cache.h"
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

  // As NodeCache::GetNode.
  absl::StatusOr<const proto::NodeRecord*> GetNode(const ReadSnapshot& snapshot, NodeId node_id);

 private:
  std::weak_ptr<const KeyValueReader> snapshot_;  // The one that the members below reflect.
  proto::ClusterRecord cluster_;
  metadata::NodeCache nodes_;
  absl::flat_hash_map<NodeId, uint32_t> record_checksums_;
  proto::NodeHeartbeatResponse response_;
};

}  // namespace stripeline
