#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/clock.h"
#include "topology/topology.h"

namespace stripeline {

// The ends of the flows that recently made transfers time out. All groups share it, so that each
// does not need a timeout of its own to find a slow holder.
class SlowNodeTable {
 public:
  void AddSlowFlow(NodeId source, NodeId destination, TimePoint now);
  // Removes the nodes that have had no slow flow for ten minutes.
  void RemoveExpired(TimePoint now);

  // Higher for a node that is more likely to be slow, and 0 if it has had no slow flow.
  int64_t GetPenalty(NodeId node) const;
  bool IsSlowSender(NodeId node) const;

 private:
  struct Entry {
    int64_t sent_count = 0;
    int64_t received_count = 0;
    TimePoint last_time;
  };

  absl::flat_hash_map<NodeId, Entry> entries_;
};

}  // namespace stripeline
