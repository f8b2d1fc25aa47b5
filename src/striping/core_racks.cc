#include "striping/core_racks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace stripeline {

CoreBlock DescribeBlock(const LocalityInput& input, const CoreRacks& cores, BlockIndex index) {
  const Topology& topology = input.topology();
  CoreBlock block{.index = index};
  NodeId fastest_core_node = kNoNode;
  NodeId fastest_outside_node = kNoNode;
  for (const NodeId holder : input.block(index).holders) {
    if (!IsLiveHolder(topology, holder)) continue;
    const RackId rack = topology.rack_of(holder);
    if (rack == cores.GetColocationRack()) block.colocation_node = holder;
    NodeId& fastest = cores.Contains(rack) ? fastest_core_node : fastest_outside_node;
    if (fastest == kNoNode || input.read_rate(rack) > input.read_rate(topology.rack_of(fastest))) {
      fastest = holder;
    }
  }
  block.is_core_bound = IsCoreBound(
      input, cores,
      fastest_outside_node == kNoNode ? kNoRack : topology.rack_of(fastest_outside_node));
  block.kept_node = block.is_core_bound ? fastest_core_node : fastest_outside_node;
  block.kept_rack = topology.rack_of(block.kept_node);
  return block;
}

bool IsSlowerForReads(const LocalityInput& input, RackId rack, RackId reference_rack) {
  return input.read_rate(rack) < kSimilarReadRateFraction * input.read_rate(reference_rack);
}

bool IsCoreBound(const LocalityInput& input, const CoreRacks& cores, RackId outside_rack) {
  return outside_rack == kNoRack || IsSlowerForReads(input, outside_rack, cores.source) ||
         (cores.partner != kNoRack && IsSlowerForReads(input, outside_rack, cores.partner));
}

size_t CountCoreSlots(const LocalityInput& input, const CoreRacks& cores) {
  const bool has_two_fast_cores = cores.partner != kNoRack &&
                                  !IsSlowerForReads(input, cores.source, cores.partner) &&
                                  !IsSlowerForReads(input, cores.partner, cores.source);
  return std::max((input.options().max_pieces_per_rack - 1) * (has_two_fast_cores ? 2 : 1), 1);
}

bool HasEnoughNodes(const LocalityInput& input, const CoreRacks& cores, const StripeGroup& stripe) {
  const Topology& topology = input.topology();
  absl::InlinedVector<NodeId, kStripeBlockCount> counted_nodes;
  for (const BlockIndex index : stripe.blocks) {
    for (const NodeId holder : input.block(index).holders) {
      if (!IsLiveHolder(topology, holder) || std::ranges::count(counted_nodes, holder) > 0)
        continue;
      const RackId rack = topology.rack_of(holder);
      const auto rack_piece_count = std::ranges::count(
          counted_nodes, rack, [&](NodeId node) { return topology.rack_of(node); });
      const int parity_count = cores.Contains(rack) ? 1 : 0;
      if (rack_piece_count + parity_count >= input.options().max_pieces_per_rack) continue;
      counted_nodes.push_back(holder);
      if (counted_nodes.size() == kStripeBlockCount) return true;
    }
  }
  return false;
}

}  // namespace stripeline
