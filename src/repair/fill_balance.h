#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

// Compares what each node holds with its share of all stored bytes. Shares follow the capacities
// or, if the operator has set different ones, the placement weights. A node that cannot take new
// copies has no share and no surplus.
class FillBalance {
 public:
  FillBalance(const proto::ClusterView& view, const Topology& topology);

  size_t node_count() const { return nodes_.size(); }

  // Returns the bytes that `node` lacks to hold `fraction` of its share; negative if it has more.
  double GetMissingBytes(NodeId node, double fraction) const {
    return fraction * nodes_[node].share_bytes - nodes_[node].used_bytes;
  }

  // Returns whether `node` holds less than `fraction` of its share, and random placement does not
  // explain that.
  bool IsUnderfull(NodeId node, double fraction) const;

  bool HasSurplus(NodeId node) const { return GetMissingBytes(node, 1) < 0; }

  // Returns a node with a probability that follows its surplus.
  std::optional<NodeId> DrawSource(uint64_t seed) const;

  void RecordMove(NodeId source, NodeId destination, uint64_t bytes);

 private:
  struct NodeFill {
    double used_bytes = 0;
    double share_bytes = 0;
  };

  std::vector<NodeFill> nodes_;
  double mean_copy_bytes_ = 0;
};

}  // namespace stripeline
