#pragma once

#include <cstdint>
#include <string>

#include "meta/node_health.h"

namespace stripeline {

// Passes the root's failure detector on to the other groups, as a NodeLiveness. It is built once
// for all of them, and sent only when it has changed.
class LivenessPublisher {
 public:
  // Returns a serialized SyncGroupResponse with only the liveness fields.
  std::string Publish(const NodeHealthTable& health, NodeId node_count, uint64_t known_version,
                      TimePoint now);

 private:
  TimePoint expiry_time_;
  uint64_t version_ = 0;
  std::string liveness_;
};

}  // namespace stripeline
