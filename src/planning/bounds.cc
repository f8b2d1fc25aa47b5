#include "planning/bounds.h"

#include <algorithm>
#include <map>
#include <vector>

#include "planning/planner.h"

namespace stripeline {
namespace {

// Blocks that must leave their racks for each block archived: two parities of ten with two core
// racks, otherwise three.
constexpr double kThreeRackWeight = 0.2;
constexpr double kFewerRacksWeight = 0.3;
constexpr double kSentParityCount = kStripeParityCount - 1;

// Returns the most bytes of `members` that one owner holds, where `get_owner` maps a node to
// itself or to its rack.
template <typename GetOwner>
double ComputeMostHeldBytes(const StripeBlocks& members, const GetOwner& get_owner) {
  const auto holds = [&](uint32_t owner, const Block& block) {
    return std::ranges::any_of(block.holders, [&](NodeId holder) {
      return holder != kNoNode && get_owner(holder) == owner;
    });
  };
  double most_bytes = 0;
  for (const Block& block : members) {
    for (const NodeId holder : block.holders) {
      if (holder == kNoNode) continue;
      double bytes = 0;
      for (const Block& other : members)
        bytes += holds(get_owner(holder), other) ? other.length : 0;
      most_bytes = std::max(most_bytes, bytes);
    }
  }
  return most_bytes;
}

// Returns, over all stripes, the bytes missing from the best owner plus three parities.
template <typename GetOwner>
double SumSentBytes(std::span<const Block> blocks, std::span<const StripeGroup> stripes,
                    const GetOwner& get_owner) {
  double bytes = 0;
  for (const StripeGroup& stripe : stripes) {
    const StripeBlocks members = GatherBlocks(stripe, blocks);
    for (const Block& block : members) bytes += block.length;
    bytes += (kSentParityCount * std::ranges::max(members, {}, &Block::length).length) -
             ComputeMostHeldBytes(members, get_owner);
  }
  return bytes;
}

}  // namespace

double ComputeLocalityUplinkBound(const Topology& topology, std::span<const Block> blocks) {
  struct CapClass {
    double cap_sum = 0;
    double weighted_bytes = 0;  // Of the blocks whose fastest rack has this cap.
  };
  std::map<double, CapClass> classes;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    const double cap = topology.link_cap(GetUplinkOut(rack));
    classes[cap].cap_sum += cap;
  }
  std::vector<RackId> racks;
  for (const Block& block : blocks) {
    racks.clear();
    double max_cap = 0;
    for (const NodeId holder : block.holders) {
      if (holder == kNoNode || std::ranges::count(racks, topology.rack_of(holder)) > 0) continue;
      racks.push_back(topology.rack_of(holder));
      max_cap = std::max(max_cap, topology.link_cap(GetUplinkOut(racks.back())));
    }
    if (racks.empty()) continue;
    classes[max_cap].weighted_bytes +=
        block.length * (racks.size() == kReplicaCount ? kThreeRackWeight : kFewerRacksWeight);
  }
  CapClass total;
  double bound_s = 0;
  for (const auto& [cap, cap_class] : classes) {
    total.cap_sum += cap_class.cap_sum;
    total.weighted_bytes += cap_class.weighted_bytes;
    bound_s = std::max(bound_s, total.weighted_bytes / total.cap_sum);
  }
  return bound_s;
}

double ComputeFixedStripeUplinkBound(const Topology& topology, std::span<const Block> blocks,
                                     std::span<const StripeGroup> stripes) {
  double cap_sum = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    cap_sum += topology.link_cap(GetUplinkOut(rack));
  }
  return SumSentBytes(blocks, stripes, [&](NodeId node) { return topology.rack_of(node); }) /
         cap_sum;
}

double ComputeDiskBound(const Topology& topology, uint64_t archived_bytes) {
  const double cap_sum = topology.total_cap(LinkKind::kDisk);
  if (cap_sum == 0) return 0;
  return static_cast<double>(archived_bytes) * kStripePieceCount / kStripeBlockCount / cap_sum;
}

double ComputeNodeLinkBound(const Topology& topology, std::span<const Block> blocks,
                            std::span<const StripeGroup> stripes) {
  double cap_sum = 0;
  double max_cap = 0;
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    cap_sum += topology.link_cap(GetNodeOutLink(node));
    max_cap = std::max(max_cap, topology.link_cap(GetNodeInLink(node)));
  }
  double max_length = 0;
  for (const StripeGroup& stripe : stripes) {
    for (const BlockIndex index : stripe.blocks) {
      max_length = std::max<double>(max_length, blocks[index].length);
    }
  }
  // A parity node receives at least one block.
  return std::max(SumSentBytes(blocks, stripes, [](NodeId node) { return node; }) / cap_sum,
                  max_length / max_cap);
}

}  // namespace stripeline
