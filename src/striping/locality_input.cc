#include "striping/locality_input.h"

namespace stripeline {
namespace {

// A stripe that is gathered on few nodes takes about six blocks from them for the uplink's three.
constexpr double kNodeBytesPerUplinkByte = 2;

}  // namespace

LocalityInput::LocalityInput(const Topology& topology, std::span<const double> link_rates,
                             std::span<const Block> blocks, const StripingOptions& options)
    : topology_(&topology),
      options_(&options),
      blocks_(blocks),
      source_rates_(topology.rack_count(), 1.0),
      read_rates_(topology.rack_count(), 1.0),
      is_node_bound_(topology.rack_count()) {
  if (!options.link_aware) return;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    double node_rate_sum = 0;
    for (const NodeId node : topology.nodes_in_rack(rack)) {
      if (topology.node_state(node).alive) node_rate_sum += link_rates[GetNodeOutLink(node)];
      read_rates_[rack] = std::max(read_rates_[rack], topology.GetReadRate(node));
    }
    const double rate =
        std::min(link_rates[GetUplinkOut(rack)], node_rate_sum / kNodeBytesPerUplinkByte);
    source_rates_[rack] = std::max(source_rates_[rack], rate);
    is_node_bound_[rack] = node_rate_sum < kNodeBoundRatio * link_rates[GetUplinkOut(rack)];
  }
}

void LocalityInput::SortByDescendingLength(std::vector<BlockIndex>& indexes) const {
  const auto is_longer = [&](BlockIndex left, BlockIndex right) {
    return blocks_[left].length > blocks_[right].length;
  };
  if (!std::ranges::is_sorted(indexes, is_longer)) std::ranges::sort(indexes, is_longer);
}

}  // namespace stripeline
