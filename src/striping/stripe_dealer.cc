#include "striping/stripe_dealer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <iterator>
#include <tuple>

namespace stripeline {
namespace {

// A rack below this fraction of another's read rate is slower for reads.
constexpr double kSimilarReadRateFraction = 0.6;
// Stripes that are dealt together. More spread the kept replicas better; fewer put a stripe on
// fewer nodes of a slow partner rack, which shortens its chain there.
constexpr size_t kStripesPerDeal = 16;

struct Candidate {
  BlockIndex index = 0;
  bool is_core_bound = false;
  NodeId kept_node = kNoNode;  // The replica that is likely to be kept.
  NodeId partner_node = kNoNode;
};

Candidate DescribeBlock(const LocalityInput& input, const CoreRacks& cores, BlockIndex index) {
  const Topology& topology = input.topology();
  Candidate candidate{.index = index};
  NodeId fastest_core_node = kNoNode;
  NodeId fastest_outside_node = kNoNode;
  for (const NodeId holder : input.block(index).holders) {
    if (!IsLiveHolder(topology, holder)) continue;
    const RackId rack = topology.rack_of(holder);
    if (rack == cores.partner) candidate.partner_node = holder;
    NodeId& fastest = cores.Contains(rack) ? fastest_core_node : fastest_outside_node;
    if (fastest == kNoNode || input.read_rate(rack) > input.read_rate(topology.rack_of(fastest))) {
      fastest = holder;
    }
  }
  candidate.is_core_bound = IsCoreBound(
      input, cores,
      fastest_outside_node == kNoNode ? kNoRack : topology.rack_of(fastest_outside_node));
  candidate.kept_node = candidate.is_core_bound ? fastest_core_node : fastest_outside_node;
  return candidate;
}

// A necessary condition for keeping all ten blocks without a move. Copyset placement often fails
// it.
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

// Deals `candidates`, a multiple of ten blocks, round-robin in the order of their kept nodes.
void DealRoundRobin(const LocalityInput& input, const CoreRacks& cores,
                    std::span<Candidate> candidates, std::vector<StripeGroup>& stripes,
                    std::vector<BlockIndex>& ungrouped) {
  std::ranges::sort(candidates, {}, [&](const Candidate& candidate) {
    return std::tuple(candidate.is_core_bound, input.topology().rack_of(candidate.kept_node),
                      candidate.kept_node, candidate.index);
  });
  const size_t stripe_count = candidates.size() / kStripeBlockCount;
  for (size_t offset = 0; offset < stripe_count; ++offset) {
    StripeGroup stripe{.source_rack = cores.source, .alternate_rack = cores.partner};
    for (size_t member = 0; member < kStripeBlockCount; ++member) {
      stripe.blocks[member] = candidates[offset + (member * stripe_count)].index;
    }
    if (cores.partner == kNoRack || HasEnoughNodes(input, cores, stripe)) {
      stripes.push_back(stripe);
    } else {
      ungrouped.insert(ungrouped.end(), stripe.blocks.begin(), stripe.blocks.end());
    }
  }
}

}  // namespace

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

void DealStripes(const LocalityInput& input, const CoreRacks& cores,
                 std::span<const BlockIndex> indexes, std::vector<StripeGroup>& stripes,
                 std::vector<BlockIndex>& ungrouped) {
  const size_t stripe_count = indexes.size() / kStripeBlockCount;
  const std::span remainder = indexes.subspan(stripe_count * kStripeBlockCount);
  ungrouped.insert(ungrouped.end(), remainder.begin(), remainder.end());

  std::vector<Candidate> candidates;
  for (const BlockIndex index : indexes.first(stripe_count * kStripeBlockCount)) {
    candidates.push_back(DescribeBlock(input, cores, index));
  }
  if (cores.partner == kNoRack || !IsSlowerForReads(input, cores.partner, cores.source)) {
    DealRoundRobin(input, cores, candidates, stripes, ungrouped);
    return;
  }
  // Each deal takes the same slice of the core-bound and of the other blocks, by partner node.
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.is_core_bound, candidate.partner_node, candidate.index);
  });
  std::span bound(std::ranges::find(candidates, true, &Candidate::is_core_bound), candidates.end());
  std::span others = std::span(candidates).first(candidates.size() - bound.size());
  while (!bound.empty() || !others.empty()) {
    const size_t total_count = bound.size() + others.size();
    const size_t count = std::min(total_count, kStripesPerDeal * kStripeBlockCount);
    const size_t bound_count = count * bound.size() / total_count;
    std::vector<Candidate> deal;
    std::ranges::copy(bound.first(bound_count), std::back_inserter(deal));
    std::ranges::copy(others.first(count - bound_count), std::back_inserter(deal));
    DealRoundRobin(input, cores, deal, stripes, ungrouped);
    bound = bound.subspan(bound_count);
    others = others.subspan(count - bound_count);
  }
}

}  // namespace stripeline
