#include "striping/stripe_forming.h"

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <tuple>

namespace stripeline {
namespace {

// How many of a node's blocks in one kept rack are examined for one that can be kept.
constexpr size_t kLookaheadCount = 16;

using Members = absl::InlinedVector<CoreBlock, kStripeBlockCount>;

ptrdiff_t CountKeptInRack(const Members& members, RackId rack) {
  return std::ranges::count(members, rack, &CoreBlock::kept_rack);
}

// Blocks that are not yet in a stripe, by their node in the colocation rack and their kept rack.
class NodePool {
 public:
  // A stripe grows to `max_node_count` colocation nodes if that completes its pairs.
  NodePool(const LocalityInput& input, const CoreRacks& cores, std::span<const BlockIndex> indexes,
           size_t max_node_count)
      : size_(indexes.size()),
        max_pieces_per_rack_(input.options().max_pieces_per_rack),
        max_node_count_(max_node_count),
        rack_counts_(input.topology().rack_count()),
        nearby_counts_(input.topology().rack_count()) {
    std::vector<CoreBlock> blocks;
    blocks.reserve(indexes.size());
    for (const BlockIndex index : indexes) blocks.push_back(DescribeBlock(input, cores, index));
    std::ranges::sort(blocks, {}, [](const CoreBlock& block) {
      return std::tuple(block.colocation_node, block.kept_rack, block.index);
    });
    for (const CoreBlock& block : blocks) {
      NodeBlocks& node = nodes_[block.colocation_node];
      if (node.cells.empty() || node.cells.back().rack != block.kept_rack) {
        node.cells.push_back({.rack = block.kept_rack});
      }
      node.cells.back().blocks.push_back(block);
      ++node.count;
      ++rack_counts_[block.kept_rack];
    }
  }

  size_t size() const { return size_; }

  // Moves one block to `members`. Prefers one that can be kept beside the members, then one that
  // forms a pair, then one on a member's colocation node, then one on the node with the most
  // blocks. The pool must not be empty.
  void MoveBlockTo(Members& members) {
    --size_;
    NodeList nearby_nodes;
    size_t node_count = 0;
    for (const CoreBlock& member : members) {
      if (std::ranges::find(members, member.colocation_node, &CoreBlock::colocation_node) !=
          &member) {
        continue;
      }
      ++node_count;
      const auto entry = nodes_.find(member.colocation_node);
      if (entry != nodes_.end()) nearby_nodes.push_back(&entry->second);
    }
    const bool can_add_node = node_count < max_node_count_;
    if (CompletePair(nearby_nodes, members) || StartPair(nearby_nodes, false, members)) return;
    if (can_add_node &&
        (CompletePair(ListNodes(), members) || StartPair(nearby_nodes, true, members))) {
      return;
    }
    if (MoveUnconflictedBlock(nearby_nodes, kNoRack, members)) return;
    const NodeList nodes = ListNodes();
    if (MoveUnconflictedBlock(nodes, kNoRack, members)) return;
    Cell& cell = nodes.front()->cells.back();
    MoveBlock(*nodes.front(), cell, cell.blocks.back(), members);
  }

 private:
  struct Cell {
    RackId rack = kNoRack;
    std::vector<CoreBlock> blocks;  // Never empty.
  };
  struct NodeBlocks {
    size_t count = 0;
    std::vector<Cell> cells;
  };
  using NodeList = absl::InlinedVector<NodeBlocks*, kStripeBlockCount>;

  // The node with the most blocks comes first.
  NodeList ListNodes() {
    NodeList nodes;
    nodes.reserve(nodes_.size());
    for (auto& [node, blocks] : nodes_) nodes.push_back(&blocks);
    std::ranges::sort(nodes, std::greater(), &NodeBlocks::count);
    return nodes;
  }

  bool CompletePair(const NodeList& nodes, Members& members) {
    for (const CoreBlock& member : members) {
      if (member.is_core_bound || rack_counts_[member.kept_rack] == 0 ||
          CountKeptInRack(members, member.kept_rack) > 1) {
        continue;
      }
      if (MoveUnconflictedBlock(nodes, member.kept_rack, members)) return true;
    }
    return false;
  }

  // Moves a block of `nodes` whose kept rack has a second one: on `nodes`, or on any node.
  bool StartPair(const NodeList& nodes, bool allows_other_node, Members& members) {
    if (members.size() + 2 > kStripeBlockCount || max_pieces_per_rack_ < 2) return false;
    RackId best_rack = kNoRack;
    size_t max_count = 1;
    for (const NodeBlocks* node : nodes) {
      for (const Cell& cell : node->cells) {
        nearby_counts_[cell.rack] += cell.blocks.size();
        const size_t count = (allows_other_node ? rack_counts_ : nearby_counts_)[cell.rack];
        if (count <= max_count || CountKeptInRack(members, cell.rack) > 0) continue;
        max_count = count;
        best_rack = cell.rack;
      }
    }
    for (const NodeBlocks* node : nodes) {
      for (const Cell& cell : node->cells) nearby_counts_[cell.rack] = 0;
    }
    return best_rack != kNoRack && MoveUnconflictedBlock(nodes, best_rack, members);
  }

  // A `rack` of kNoRack accepts any kept rack.
  bool MoveUnconflictedBlock(const NodeList& nodes, RackId rack, Members& members) {
    for (NodeBlocks* node : nodes) {
      for (Cell& cell : node->cells) {
        if ((rack != kNoRack && cell.rack != rack) ||
            CountKeptInRack(members, cell.rack) >= max_pieces_per_rack_) {
          continue;
        }
        const size_t count = std::min(cell.blocks.size(), kLookaheadCount);
        for (CoreBlock& block : std::span(cell.blocks).last(count)) {
          if (std::ranges::count(members, block.kept_node, &CoreBlock::kept_node) > 0) continue;
          MoveBlock(*node, cell, block, members);
          return true;
        }
      }
    }
    return false;
  }

  void MoveBlock(NodeBlocks& node, Cell& cell, CoreBlock& block, Members& members) {
    members.push_back(block);
    --node.count;
    --rack_counts_[cell.rack];
    block = cell.blocks.back();
    cell.blocks.pop_back();
    if (!cell.blocks.empty()) return;
    std::swap(cell, node.cells.back());
    node.cells.pop_back();
  }

  absl::btree_map<NodeId, NodeBlocks> nodes_;
  size_t size_;
  int max_pieces_per_rack_;
  size_t max_node_count_;
  std::vector<size_t> rack_counts_;    // By kept rack.
  std::vector<size_t> nearby_counts_;  // Scratch space of StartPair().
};

// Distributes blocks over stripes in turn.
class RoundRobin {
 public:
  RoundRobin(size_t stripe_count, const CoreRacks& cores)
      : stripes_(stripe_count, {.source_rack = cores.source, .alternate_rack = cores.partner}),
        sizes_(stripe_count) {}

  // Adds `blocks` to the next stripe that has room for all of them, if there is one.
  bool AddBlocks(std::initializer_list<BlockIndex> blocks) {
    for (size_t count = 0; count < stripes_.size() && blocks.size() <= max_size_; ++count) {
      const size_t stripe = std::exchange(next_stripe_, (next_stripe_ + 1) % stripes_.size());
      if (sizes_[stripe] + blocks.size() > kStripeBlockCount) continue;
      for (const BlockIndex index : blocks) stripes_[stripe].blocks[sizes_[stripe]++] = index;
      return true;
    }
    max_size_ = blocks.size() - 1;
    return false;
  }

  std::vector<StripeGroup> TakeStripes() { return std::move(stripes_); }

 private:
  std::vector<StripeGroup> stripes_;
  std::vector<size_t> sizes_;
  size_t next_stripe_ = 0;
  size_t max_size_ = kStripeBlockCount;  // No stripe has room for more.
};

}  // namespace

std::vector<StripeGroup> FormRoundRobinStripes(const LocalityInput& input, const CoreRacks& cores,
                                               std::span<const BlockIndex> indexes) {
  std::vector<CoreBlock> blocks;
  blocks.reserve(indexes.size());
  for (const BlockIndex index : indexes) blocks.push_back(DescribeBlock(input, cores, index));
  std::ranges::sort(blocks, {}, [](const CoreBlock& block) {
    return std::tuple(!block.is_core_bound, block.kept_rack, block.kept_node, block.index);
  });
  const size_t stripe_count = indexes.size() / kStripeBlockCount;
  const size_t max_pair_count = input.options().max_pieces_per_rack < 2 ? 0 : stripe_count;
  RoundRobin stripes(stripe_count, cores);
  std::span<const CoreBlock> remaining = blocks;
  for (; !remaining.empty() && remaining.front().is_core_bound; remaining = remaining.subspan(1)) {
    stripes.AddBlocks({remaining.front().index});
  }
  std::vector<BlockIndex> singles;
  while (!remaining.empty()) {
    const RackId rack = remaining.front().kept_rack;
    const std::span rack_blocks(
        remaining.begin(), std::ranges::upper_bound(remaining, rack, {}, &CoreBlock::kept_rack));
    remaining = remaining.subspan(rack_blocks.size());
    // Blocks that are half of the list apart are on different nodes, if any are.
    const size_t offset = (rack_blocks.size() + 1) / 2;
    std::vector<bool> is_paired(rack_blocks.size());
    for (size_t first = 0; first < max_pair_count && first + offset < rack_blocks.size(); ++first) {
      const CoreBlock& second = rack_blocks[first + offset];
      is_paired[first] = is_paired[first + offset] =
          rack_blocks[first].kept_node != second.kept_node &&
          stripes.AddBlocks({rack_blocks[first].index, second.index});
    }
    for (size_t position = 0; position < rack_blocks.size(); ++position) {
      if (!is_paired[position]) singles.push_back(rack_blocks[position].index);
    }
  }
  for (const BlockIndex index : singles) stripes.AddBlocks({index});
  return stripes.TakeStripes();
}

std::vector<StripeGroup> FormColocatedStripes(const LocalityInput& input, const CoreRacks& cores,
                                              size_t stripe_count,
                                              std::span<const BlockIndex> required,
                                              std::span<const BlockIndex> fillers) {
  const size_t max_node_count =
      cores.partner == kNoRack ? 0 : input.max_partner_node_count(cores.partner);
  NodePool required_pool(input, cores, required, max_node_count);
  NodePool filler_pool(input, cores, fillers, max_node_count);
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
