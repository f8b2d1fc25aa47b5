#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "striping/block.h"
#include "striping/stripe_policy.h"
#include "topology/topology.h"

namespace stripeline {

// Node links send about 12 blocks for a stripe with two core racks, which saves the uplink one of
// three blocks. So a rack is node-bound if its nodes together are under four times its uplink.
inline constexpr double kNodeBoundRatio = 4;

// The distinct racks that hold a live replica of a block.
struct BlockRacks {
  std::array<RackId, kReplicaCount> racks{};
  uint8_t count = 0;

  const RackId* begin() const { return racks.data(); }
  const RackId* end() const { return racks.data() + count; }
  bool Contains(RackId rack) const { return std::find(begin(), end(), rack) != end(); }
};

// The cluster and blocks as the stages of the locality policy see them. If the options are not
// link-aware, all racks have the same rates. Borrows its arguments.
class LocalityInput {
 public:
  LocalityInput(const Topology& topology, std::span<const double> link_rates,
                std::span<const Block> blocks, const StripingOptions& options);

  // Returns the same cluster with other blocks.
  LocalityInput ReplaceBlocks(std::span<const Block> blocks) const {
    LocalityInput input = *this;
    input.blocks_ = blocks;
    return input;
  }

  const Topology& topology() const { return *topology_; }
  const StripingOptions& options() const { return *options_; }
  const Block& block(BlockIndex index) const { return blocks_[index]; }

  // The bytes per second of parity that the rack can produce and send.
  double source_rate(RackId rack) const { return source_rates_[rack]; }
  // The bytes per second that its uplink can receive.
  double receive_rate(RackId rack) const { return receive_rates_[rack]; }
  // The bytes per second at which a customer can read from one of the rack's nodes.
  double read_rate(RackId rack) const { return read_rates_[rack]; }

  BlockRacks GetRacks(BlockIndex index) const {
    BlockRacks result;
    for (const NodeId holder : blocks_[index].holders) {
      if (!IsLiveHolder(*topology_, holder)) continue;
      const RackId rack = topology_->rack_of(holder);
      if (!result.Contains(rack)) result.racks[result.count++] = rack;
    }
    return result;
  }

  // Returns whether one of the rack's node links is too slow to receive a stripe's blocks in the
  // time that the uplink needs for its parities.
  bool has_slow_nodes(RackId rack) const { return has_slow_nodes_[rack]; }

  // The nodes that a stripe's chain can use if the rack is its slow second core.
  size_t max_partner_node_count(RackId rack) const { return max_partner_node_counts_[rack]; }

  // Returns whether a block on `racks` can be in a stripe with two core racks, which needs a third
  // rack to keep replicas in, and node links with slack.
  bool AllowsTwoCores(const BlockRacks& racks, RackId source) const {
    return racks.count == kReplicaCount && AllowsTwoCores(source);
  }
  bool AllowsTwoCores(RackId source) const {
    return options_->max_core_racks >= 2 && !is_node_bound_[source];
  }

  int CountSlots(RackId rack) const {
    return CountRackSlots(*topology_, rack, options_->max_pieces_per_rack);
  }

  void SortByDescendingLength(std::vector<BlockIndex>& indexes) const;

 private:
  const Topology* topology_;
  const StripingOptions* options_;
  std::span<const Block> blocks_;
  std::vector<double> source_rates_;
  std::vector<double> receive_rates_;
  std::vector<double> read_rates_;
  std::vector<bool> is_node_bound_;
  std::vector<bool> has_slow_nodes_;
  std::vector<size_t> max_partner_node_counts_;
};

}  // namespace stripeline
