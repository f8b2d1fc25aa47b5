#include "striping/core_grouping.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>

#include "striping/core_racks.h"
#include "striping/stripe_forming.h"

namespace stripeline {
namespace {

// One pass over the blocks that are still ungrouped, in bands of similar length.
struct Round {
  bool has_two_cores;
  double max_length_ratio;  // Longest to shortest block of a band.
};
// Padding costs the same fraction of crossings and of parity space. A second core rack saves a
// third of the crossings, so it is worth some padding.
constexpr std::array kRounds = {Round{.has_two_cores = true, .max_length_ratio = 1.1},
                                Round{.has_two_cores = true, .max_length_ratio = 1.35},
                                Round{.has_two_cores = false, .max_length_ratio = 1.1}};
// The bands of GroupByRackPairs(). A wider one adds parity space and saves hardly any time.
constexpr std::array kPairLengthRatios = {1.1, 1.2};

// What two core racks keep of a stripe in the layout 3+3+3+3+2.
constexpr size_t kUnpairedBlockCount = 4;

// If stripes with two fast cores could hardly keep all blocks that have a slow replica, this many
// of their slots stay free of those. The others form stripes with a slow second core.
constexpr double kFreeCoreSlotCount = 2;
constexpr double kMaxSlowBlockCount = 3;

constexpr size_t DivideRoundingUp(size_t count, size_t divisor) {
  return (count + divisor - 1) / divisor;
}

void AppendBlocks(std::span<const BlockIndex> indexes, std::vector<BlockIndex>& target) {
  target.insert(target.end(), indexes.begin(), indexes.end());
}

// Chooses a second core rack, the partner, for each block of one band. A block has two possible
// partners. Each partner in turn takes the blocks that have no later chance, half of the others,
// and as many more as complete its stripes, so that only the last partners leave a remainder.
class PartnerAssignment {
 public:
  PartnerAssignment(const LocalityInput& input, RackId source, std::span<const BlockIndex> band,
                    std::vector<bool>& is_grouped)
      : input_(input),
        source_(source),
        partner_blocks_(input.topology().rack_count()),
        is_finished_(input.topology().rack_count()),
        unpaired_blocks_(input.topology().rack_count()),
        is_grouped_(is_grouped) {
    double block_count = 0;
    double core_bound_count = 0;
    for (const BlockIndex index : band) {
      const BlockRacks racks = input.GetRacks(index);
      if (!input.AllowsTwoCores(racks, source)) continue;
      const auto is_slower = [&](RackId rack) { return IsSlowerForReads(input, rack, source); };
      ++block_count;
      if (std::ranges::any_of(racks, is_slower)) ++core_bound_count;
      std::array<RackId, 2> partners{};
      std::ranges::remove_copy(racks, partners.begin(), source);
      partner_blocks_[partners[0]].push_back({.index = index, .other_partner = partners[1]});
      partner_blocks_[partners[1]].push_back({.index = index, .other_partner = partners[0]});
    }
    const auto slot_count =
        static_cast<double>(CountCoreSlots(input, {.source = source, .partner = source}));
    if (kStripeBlockCount * core_bound_count <= (slot_count - 1) * block_count) return;
    // The first slow piece replaces the one that a slow second core would have.
    const double slow_count =
        std::clamp(input.options().slow_piece_count - 1, 0.0, kMaxSlowBlockCount);
    const double kept_fraction =
        (std::max(slot_count - kFreeCoreSlotCount, 0.0) + slow_count) / kStripeBlockCount;
    slow_core_fraction_ =
        std::max(1 - (kept_fraction * block_count / core_bound_count), 0.0) / (1 - kept_fraction);
  }

  void BuildStripes(std::vector<StripeGroup>& stripes) {
    for (const RackId partner : ListPartners()) {
      const CoreRacks cores{.source = source_, .partner = partner};
      for (const StripeGroup& stripe : FormStripes(cores, ClassifyBlocks(cores))) {
        if (!HasEnoughNodes(input_, cores, stripe)) continue;
        stripes.push_back(stripe);
        for (const BlockIndex index : stripe.blocks) is_grouped_[index] = true;
      }
      is_finished_[partner] = true;
    }
  }

 private:
  struct PartnerBlock {
    BlockIndex index = 0;
    RackId other_partner = kNoRack;
  };

  // The ungrouped blocks of one partner.
  struct UngroupedBlocks {
    std::vector<BlockIndex> required;  // Those without a later chance come first.
    std::vector<BlockIndex> optional;
    std::vector<BlockIndex> fillers;  // Their other partner is faster, so it is the better one.
    size_t core_bound_count = 0;      // Among `required`.
  };

  // Slow racks go first, because they need the blocks of fast racks to complete their stripes, and
  // then racks with few blocks.
  std::vector<RackId> ListPartners() const {
    std::vector<RackId> partners;
    for (RackId rack = 0; rack < partner_blocks_.size(); ++rack) {
      if (!partner_blocks_[rack].empty()) partners.push_back(rack);
    }
    std::ranges::sort(partners, {}, [&](RackId rack) {
      return std::tuple(input_.read_rate(rack), partner_blocks_[rack].size(), rack);
    });
    return partners;
  }

  UngroupedBlocks ClassifyBlocks(const CoreRacks& cores) {
    UngroupedBlocks ungrouped;
    std::vector<PartnerBlock> shared;
    std::vector<PartnerBlock> pairable;
    for (const PartnerBlock& block : partner_blocks_[cores.partner]) {
      if (is_grouped_[block.index]) continue;
      if (is_finished_[block.other_partner]) {
        ungrouped.required.push_back(block.index);
        if (IsCoreBound(input_, cores, block.other_partner)) {
          ++ungrouped.core_bound_count;
        } else {
          pairable.push_back(block);
        }
      } else if (IsSlowerForReads(input_, cores.partner, block.other_partner)) {
        ungrouped.fillers.push_back(block.index);
      } else {
        shared.push_back(block);
      }
    }
    const size_t half_count = (shared.size() + 1) / 2;
    // The core racks keep the blocks that are in no pair.
    const size_t paired_count =
        DivideRoundingUp(ungrouped.required.size() + half_count, kStripeBlockCount) *
        (kStripeBlockCount - kUnpairedBlockCount);
    MovePairsToFront(shared, paired_count - std::min(paired_count, MovePairsToFront(pairable, 0)));
    for (size_t position = 0; position < shared.size(); ++position) {
      const auto& [index, other_partner] = shared[position];
      (position < half_count ? ungrouped.required : ungrouped.optional).push_back(index);
      if (position < half_count && IsCoreBound(input_, cores, other_partner)) {
        ++ungrouped.core_bound_count;
      }
    }
    return ungrouped;
  }

  // Orders `blocks` as pairs for `front_count` positions, then single blocks, then the other pairs.
  // Returns the number of paired blocks.
  size_t MovePairsToFront(std::vector<PartnerBlock>& blocks, size_t front_count) {
    std::vector<PartnerBlock> ordered;
    ordered.reserve(blocks.size());
    for (const PartnerBlock& block : blocks) {
      std::optional<PartnerBlock>& first = unpaired_blocks_[block.other_partner];
      if (first) ordered.insert(ordered.end(), {*first, block});
      first = first ? std::nullopt : std::optional(block);
    }
    const size_t paired_count = ordered.size();
    for (const PartnerBlock& block : blocks) {
      if (const auto single = std::exchange(unpaired_blocks_[block.other_partner], std::nullopt)) {
        ordered.push_back(*single);
      }
    }
    const std::span rest = std::span(ordered).subspan(std::min(front_count, paired_count));
    std::ranges::rotate(rest, rest.end() - static_cast<ptrdiff_t>(ordered.size() - paired_count));
    blocks = std::move(ordered);
    return paired_count;
  }

  std::vector<StripeGroup> FormStripes(const CoreRacks& cores, UngroupedBlocks ungrouped) const {
    const size_t slot_count = CountCoreSlots(input_, cores);
    const size_t required_count = ungrouped.required.size();
    const size_t filler_count = ungrouped.fillers.size();
    // Enough stripes to keep every core-bound block in a core rack, if the fillers suffice.
    size_t desired_count =
        std::max(DivideRoundingUp(required_count, kStripeBlockCount),
                 std::min(DivideRoundingUp(ungrouped.core_bound_count, slot_count),
                          DivideRoundingUp(required_count + filler_count, kStripeBlockCount)));
    if (IsSlowerForReads(input_, cores.partner, cores.source)) {
      const double share = slow_core_fraction_ * static_cast<double>(required_count + filler_count);
      desired_count = std::max<size_t>(desired_count, std::lround(share / kStripeBlockCount));
    }
    const size_t stripe_count =
        std::min(desired_count,
                 (required_count + filler_count + ungrouped.optional.size()) / kStripeBlockCount);
    const size_t block_count = stripe_count * kStripeBlockCount;

    std::vector<BlockIndex>& chosen = ungrouped.required;
    if (!IsSlowerForReads(input_, cores.partner, cores.source)) {
      AppendBlocks(ungrouped.fillers, chosen);
      AppendBlocks(ungrouped.optional, chosen);
      return FormRoundRobinStripes(input_, cores, std::span(chosen).first(block_count));
    }
    // Optional blocks take the free slots, which spares a later slow partner some stripes.
    AppendBlocks(ungrouped.optional, chosen);
    const size_t chosen_count = std::max({required_count, stripe_count * slot_count,
                                          block_count - std::min(block_count, filler_count)});
    chosen.resize(std::min({chosen_count, chosen.size(), block_count}));
    return FormColocatedStripes(input_, cores, stripe_count, chosen, ungrouped.fillers);
  }

  const LocalityInput& input_;
  RackId source_;
  // Of the blocks with a slow replica, those whose stripe should have a slow second core.
  double slow_core_fraction_ = 0;
  std::vector<std::vector<PartnerBlock>> partner_blocks_;  // By RackId.
  std::vector<bool> is_finished_;                          // By RackId.
  // By the other partner. Scratch space of MovePairsToFront().
  std::vector<std::optional<PartnerBlock>> unpaired_blocks_;
  std::vector<bool>& is_grouped_;  // By BlockIndex.
};

// Returns as many stripes with one core rack as `band` fills.
std::vector<StripeGroup> FormOneCoreStripes(const LocalityInput& input, RackId source,
                                            std::span<const BlockIndex> band) {
  const CoreRacks cores{.source = source};
  const size_t stripe_count = band.size() / kStripeBlockCount;
  band = band.first(stripe_count * kStripeBlockCount);
  if (!input.has_slow_nodes(source)) return FormRoundRobinStripes(input, cores, band);
  std::vector<BlockIndex> core_bound;
  std::vector<BlockIndex> others;
  for (const BlockIndex index : band) {
    (DescribeBlock(input, cores, index).is_core_bound ? core_bound : others).push_back(index);
  }
  return FormColocatedStripes(input, cores, stripe_count, core_bound, others);
}

void RunRound(const LocalityInput& input, RackId source, const Round& round,
              std::span<const BlockIndex> sorted_indexes, std::vector<bool>& is_grouped,
              std::vector<StripeGroup>& stripes) {
  while (!sorted_indexes.empty()) {
    const double min_length = input.block(sorted_indexes.front()).length / round.max_length_ratio;
    const auto band_end = std::ranges::partition_point(
        sorted_indexes, [&](BlockIndex index) { return input.block(index).length >= min_length; });
    const std::span band(sorted_indexes.begin(), band_end);
    sorted_indexes = sorted_indexes.subspan(band.size());
    if (round.has_two_cores) {
      PartnerAssignment(input, source, band, is_grouped).BuildStripes(stripes);
      continue;
    }
    for (const StripeGroup& stripe : FormOneCoreStripes(input, source, band)) {
      stripes.push_back(stripe);
      for (const BlockIndex index : stripe.blocks) is_grouped[index] = true;
    }
  }
}

void GroupAllBlocks(const LocalityInput& input, RackId source, size_t block_count,
                    std::vector<StripeGroup>& stripes) {
  std::vector<BlockIndex> ungrouped(block_count);
  std::iota(ungrouped.begin(), ungrouped.end(), 0);
  input.SortByDescendingLength(ungrouped);
  std::vector<bool> is_grouped(block_count);
  for (const Round& round : kRounds) {
    RunRound(input, source, round, ungrouped, is_grouped, stripes);
    std::erase_if(ungrouped, [&](BlockIndex index) { return is_grouped[index]; });
  }
  for (size_t position = 0; position < ungrouped.size(); position += kStripeBlockCount) {
    StripeGroup& stripe = stripes.emplace_back(StripeGroup{.source_rack = source});
    std::ranges::copy(std::span(ungrouped).subspan(position, kStripeBlockCount),
                      stripe.blocks.begin());
  }
}

}  // namespace

void GroupSourceRack(const LocalityInput& input, RackId source, std::span<const BlockIndex> indexes,
                     std::vector<StripeGroup>& stripes) {
  // Grouping reads each block many times in random order. A copy of one rack's fits the cache.
  std::vector<Block> rack_blocks;
  rack_blocks.reserve(indexes.size());
  for (const BlockIndex index : indexes) rack_blocks.push_back(input.block(index));
  const size_t first_stripe = stripes.size();
  GroupAllBlocks(input.ReplaceBlocks(rack_blocks), source, rack_blocks.size(), stripes);
  for (StripeGroup& stripe : std::span(stripes).subspan(first_stripe)) {
    for (BlockIndex& index : stripe.blocks) index = indexes[index];
  }
}

std::vector<BlockIndex> GroupByRackPairs(const LocalityInput& input,
                                         std::vector<BlockIndex> indexes,
                                         std::vector<StripeGroup>& stripes) {
  if (indexes.empty()) return {};
  input.SortByDescendingLength(indexes);
  std::vector<std::vector<BlockIndex>> rack_blocks(input.topology().rack_count());
  for (const BlockIndex index : indexes) {
    const BlockRacks racks = input.GetRacks(index);
    for (const RackId rack : racks) {
      const auto is_faster = [&](RackId other) { return IsSlowerForReads(input, rack, other); };
      if (std::ranges::none_of(racks, is_faster)) rack_blocks[rack].push_back(index);
    }
  }
  std::vector<bool> is_grouped(std::ranges::max(indexes) + 1);
  const auto drop_grouped = [&](std::vector<BlockIndex>& blocks) {
    std::erase_if(blocks, [&](BlockIndex index) { return is_grouped[index]; });
  };
  for (const double max_length_ratio : kPairLengthRatios) {
    for (RackId rack = 0; rack < rack_blocks.size(); ++rack) {
      drop_grouped(rack_blocks[rack]);
      RunRound(input, rack, {.has_two_cores = true, .max_length_ratio = max_length_ratio},
               rack_blocks[rack], is_grouped, stripes);
    }
  }
  drop_grouped(indexes);
  return indexes;
}

}  // namespace stripeline
