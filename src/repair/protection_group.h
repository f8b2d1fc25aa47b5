#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

// The unit of repair: one replicated block, or the 14 pieces of a stripe.
struct ProtectionGroup {
  static ProtectionGroup FromBlock(proto::BlockRecord block);
  static ProtectionGroup FromStripe(const proto::StripeDetail& detail);

  // The stripe's ID, or the block's.
  const std::string& id() const { return stripe ? stripe->stripe_id() : blocks.front().block_id(); }

  std::optional<proto::StripeRecord> stripe;
  std::vector<proto::BlockRecord> blocks;  // By piece index.
};

// True for a live or spare copy on a node and a disk that serve in `topology`.
bool IsReadable(const proto::BlockCopy& copy, const Topology& topology);

// Returns the largest number of live copies that `block` has in one rack.
size_t CountMaxCopiesInRack(const proto::BlockRecord& block, const Topology& topology);

// Returns how many more node losses the group is sure to survive, counting only readable copies:
// 2 for three replicas, 4 for 14 live pieces, and below 0 if some of its data is unreadable now.
int GetLossMargin(const ProtectionGroup& group, const Topology& topology);

}  // namespace stripeline
