#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <vector>

#include "base/clock.h"
#include "scheduling/stripe_queue.h"
#include "topology/topology.h"

namespace stripeline {

// Infers which end of a broken flow is at fault. One failure cannot tell: a node that keeps its
// lease but cannot reach other nodes reports its healthy peers.
class BrokenFlowTracker {
 public:
  // Returns the end that has recently had broken flows with more nodes, or `peer` in a tie.
  NodeId RecordFlow(StripeIndex stripe, NodeId reporting_node, NodeId peer, TimePoint now);
  // Returns the ends of the broken flows of `stripe`, the likeliest cause first. Returns none after
  // a single broken flow, which any restart of a node causes.
  std::vector<NodeId> ListSuspects(StripeIndex stripe) const;
  void RemoveStripe(StripeIndex stripe) { flow_ends_.erase(stripe); }

 private:
  size_t CountPeers(NodeId node) const { return failure_times_.at(node).size(); }

  absl::flat_hash_map<StripeIndex, std::vector<NodeId>> flow_ends_;  // Two for each broken flow.
  // The time of the latest broken flow, by one end and the other.
  absl::flat_hash_map<NodeId, absl::flat_hash_map<NodeId, TimePoint>> failure_times_;
};

}  // namespace stripeline
