#include "striping/stripe_forming.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>

namespace stripeline {
namespace {

// How many of a node's blocks are examined for one that can be kept.
constexpr size_t kLookaheadCount = 16;

using Members = absl::InlinedVector<CoreBlock, kStripeBlockCount>;

// Blocks that are not yet in a stripe, by their node in the colocation rack.
class NodePool {
 public:
  NodePool(const LocalityInput& input, const CoreRacks& cores, std::span<const BlockIndex> indexes)
      : size_(indexes.size()), max_pieces_per_rack_(input.options().max_pieces_per_rack) {
    for (const BlockIndex index : indexes) {
      const CoreBlock block = DescribeBlock(input, cores, index);
      node_blocks_[block.colocation_node].push_back(block);
    }
  }

  size_t size() const { return size_; }

  // Moves one block to `members`. Prefers one that can be kept beside the members, then one on a
  // member's colocation node, then one on the node with the most blocks. The pool must not be
  // empty.
  void MoveBlockTo(Members& members) {
    --size_;
    for (const CoreBlock& member : Members(members)) {
      const auto entry = node_blocks_.find(member.colocation_node);
      if (entry != node_blocks_.end() && MoveUnconflictedBlock(entry->second, members)) return;
    }
    std::vector<std::vector<CoreBlock>*> lists;
    lists.reserve(node_blocks_.size());
    for (auto& [node, blocks] : node_blocks_) lists.push_back(&blocks);
    std::ranges::sort(lists, std::greater(), &std::vector<CoreBlock>::size);
    for (std::vector<CoreBlock>* blocks : lists) {
      if (MoveUnconflictedBlock(*blocks, members)) return;
    }
    members.push_back(lists.front()->back());
    lists.front()->pop_back();
  }

 private:
  bool MoveUnconflictedBlock(std::vector<CoreBlock>& blocks, Members& members) const {
    for (CoreBlock& block : std::span(blocks).last(std::min(blocks.size(), kLookaheadCount))) {
      if (std::ranges::count(members, block.kept_node, &CoreBlock::kept_node) > 0 ||
          std::ranges::count(members, block.kept_rack, &CoreBlock::kept_rack) >=
              max_pieces_per_rack_) {
        continue;
      }
      members.push_back(block);
      block = blocks.back();
      blocks.pop_back();
      return true;
    }
    return false;
  }

  std::map<NodeId, std::vector<CoreBlock>> node_blocks_;
  size_t size_;
  int max_pieces_per_rack_;
};

}  // namespace

std::vector<StripeGroup> FormRoundRobinStripes(const LocalityInput& input, const CoreRacks& cores,
                                               std::span<const BlockIndex> indexes) {
  std::vector<std::tuple<bool, RackId, NodeId, BlockIndex>> keys;
  keys.reserve(indexes.size());
  for (const BlockIndex index : indexes) {
    const CoreBlock block = DescribeBlock(input, cores, index);
    keys.emplace_back(block.is_core_bound, block.kept_rack, block.kept_node, index);
  }
  std::ranges::sort(keys);
  std::vector<StripeGroup> stripes(indexes.size() / kStripeBlockCount,
                                   {.source_rack = cores.source, .alternate_rack = cores.partner});
  for (size_t position = 0; position < keys.size(); ++position) {
    stripes[position % stripes.size()].blocks[position / stripes.size()] =
        std::get<3>(keys[position]);
  }
  return stripes;
}

std::vector<StripeGroup> FormColocatedStripes(const LocalityInput& input, const CoreRacks& cores,
                                              size_t stripe_count,
                                              std::span<const BlockIndex> required,
                                              std::span<const BlockIndex> fillers) {
  NodePool required_pool(input, cores, required);
  NodePool filler_pool(input, cores, fillers);
  std::vector<StripeGroup> stripes;
  for (size_t remaining_count = stripe_count; remaining_count > 0; --remaining_count) {
    const size_t required_count = required_pool.size() / remaining_count;
    Members members;
    while (members.size() < kStripeBlockCount) {
      (members.size() < required_count ? required_pool : filler_pool).MoveBlockTo(members);
    }
    StripeGroup& stripe = stripes.emplace_back(
        StripeGroup{.source_rack = cores.source, .alternate_rack = cores.partner});
    std::ranges::transform(members, stripe.blocks.begin(), &CoreBlock::index);
  }
  return stripes;
}

}  // namespace stripeline
