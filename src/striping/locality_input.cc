#include "striping/locality_input.h"

namespace stripeline {
namespace {

// A stripe that is gathered on few nodes takes about six blocks from them for the uplink's three.
constexpr double kNodeBytesPerUplinkByte = 2;
// Below this ratio of all node links to all uplinks, CostModel::ComputeTransferPrice() keeps plans
// from using a second core rack, even one with node links to spare.
constexpr double kMinClusterRatioForTwoCores = 3;
// Of the blocks in a slow rack, this fraction is in stripes that have it as their second core.
constexpr double kSlowPartnerBlockFraction = 0.75;
// The part of the rack's node links that their chains may fill in order to form pairs.
constexpr double kMaxPartnerLinkUse = 0.6;

}  // namespace

LocalityInput::LocalityInput(const Topology& topology, std::span<const double> link_rates,
                             std::span<const Block> blocks, const StripingOptions& options)
    : topology_(&topology),
      options_(&options),
      blocks_(blocks),
      source_rates_(topology.rack_count(), 1.0),
      receive_rates_(topology.rack_count(), 1.0),
      read_rates_(topology.rack_count(), 1.0),
      is_node_bound_(topology.rack_count()),
      has_slow_nodes_(topology.rack_count()),
      max_partner_node_counts_(topology.rack_count()) {
  if (!options.link_aware) return;
  double total_uplink_rate = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    total_uplink_rate += link_rates[GetUplinkOut(rack)];
  }
  // What one more node in each of a slow partner's chains would send, at two crossings a stripe.
  const double hop_rate = kSlowPartnerBlockFraction * kReplicaCount * total_uplink_rate / 2 /
                          static_cast<double>(topology.rack_count());
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    double node_rate_sum = 0;
    for (const NodeId node : topology.nodes_in_rack(rack)) {
      if (topology.node_state(node).alive) node_rate_sum += link_rates[GetNodeOutLink(node)];
      read_rates_[rack] = std::max(read_rates_[rack], topology.GetReadRate(node));
    }
    const double uplink_rate = link_rates[GetUplinkOut(rack)];
    const double encoding_rate = node_rate_sum / kNodeBytesPerUplinkByte;
    const auto node_count = static_cast<double>(topology.nodes_in_rack(rack).size());
    source_rates_[rack] = std::max(source_rates_[rack], std::min(uplink_rate, encoding_rate));
    receive_rates_[rack] = std::max(receive_rates_[rack], link_rates[GetUplinkIn(rack)]);
    is_node_bound_[rack] = node_rate_sum < kNodeBoundRatio * uplink_rate;
    has_slow_nodes_[rack] = encoding_rate < node_count * uplink_rate;
    max_partner_node_counts_[rack] = static_cast<size_t>(std::min<double>(
        kStripeBlockCount, 1 + (kMaxPartnerLinkUse * node_rate_sum / std::max(hop_rate, 1.0))));
  }
  if (topology.total_cap(LinkKind::kNodeOut) <
      kMinClusterRatioForTwoCores * topology.total_cap(LinkKind::kUplinkOut)) {
    is_node_bound_.assign(topology.rack_count(), true);
  }
}

void LocalityInput::SortByDescendingLength(std::vector<BlockIndex>& indexes) const {
  const auto is_longer = [&](BlockIndex left, BlockIndex right) {
    return blocks_[left].length > blocks_[right].length;
  };
  if (!std::ranges::is_sorted(indexes, is_longer)) std::ranges::sort(indexes, is_longer);
}

}  // namespace stripeline
