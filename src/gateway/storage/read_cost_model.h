#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "topology/topology.h"

namespace stripeline::gateway {

struct ReadEstimate {
  // How long the read takes if the node is healthy.
  Duration transfer_time{};
  // What to compare sources by: `transfer_time`, or more if the node is stalled or has failed.
  Duration cost{};
};

// Predicts how long a read from a node takes. The slower of the node's link and its rack's uplink
// must deliver the bytes that this gateway already awaits on it, and then the new ones. That time
// is scaled by how much slower than predicted recent reads were, which covers other traffic, slow
// disks and links below their declared rate. See journal/read-path.md.
//
// Thread-safe, so that all event loops share one view of the load. It never reads the clock.
class ReadCostModel {
 public:
  // A read in progress.
  struct Ticket {
    NodeId node = 0;
    RackId rack = 0;
    uint64_t byte_count = 0;
    TimePoint start_time;
    Duration modelled_time{};
  };

  ReadEstimate EstimateRead(const Topology& topology, NodeId node, uint64_t byte_count,
                            TimePoint now);

  // Each StartRead needs one FinishRead, even if nobody uses the result.
  Ticket StartRead(const Topology& topology, NodeId node, uint64_t byte_count, TimePoint now);
  void FinishRead(const Ticket& ticket, bool has_answered, TimePoint now);

 private:
  struct LinkLoad {
    uint64_t pending_bytes = 0;
    // Measured time over modelled time, as of `slowdown_time`. It decays to 1, so that a link that
    // was avoided is tried again.
    double slowdown = 1;
    TimePoint slowdown_time;

    double GetSlowdown(TimePoint now) const;
    void RecordSlowdown(double sample, TimePoint now);
  };

  struct NodeLoad {
    LinkLoad link;
    TimePoint silent_since;  // Its last answer, or the start of its oldest read if that is later.
    TimePoint suspect_until;
  };

  Duration ModelRead(const Topology& topology, NodeId node, uint64_t byte_count);

  std::mutex mutex_;
  std::vector<NodeLoad> nodes_;
  std::vector<LinkLoad> uplinks_;
};

}  // namespace stripeline::gateway
