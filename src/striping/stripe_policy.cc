#include "striping/stripe_policy.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "placement/enum_names.h"
#include "placement/random.h"
#include "striping/bucket_partition.h"
#include "striping/locality.h"
#include "striping/recombination_grouping.h"

namespace stripeline {
namespace {

// Indexed by StripePolicy.
constexpr std::array kPolicyNames = {"locality", "sequential", "random", "list"};

absl::Status CheckHolders(const Topology& topology, std::span<const Block> blocks) {
  for (size_t index = 0; index < blocks.size(); ++index) {
    for (const NodeId holder : blocks[index].holders) {
      if (const absl::Status status = topology.CheckNode(holder); !status.ok()) {
        return AddContext(status, absl::StrCat("BuildStripes: block_index=", index));
      }
    }
  }
  return absl::OkStatus();
}

// Returns the blocks that have a live holder, by group, and reports the others.
std::vector<std::vector<BlockIndex>> ListReadableBlocks(const Topology& topology,
                                                        std::span<const Block> blocks,
                                                        std::vector<SkippedBlock>& skipped) {
  std::vector<std::vector<BlockIndex>> readable;
  for (BlockIndex index = 0; index < blocks.size(); ++index) {
    if (std::ranges::any_of(blocks[index].holders,
                            [&](NodeId holder) { return IsLiveHolder(topology, holder); })) {
      const size_t group = blocks[index].group;
      if (group >= readable.size()) readable.resize(group + 1);
      readable[group].push_back(index);
    } else {
      skipped.push_back({.block = index, .reason = SkipReason::kNoLiveReplica});
    }
  }
  return readable;
}

void GroupConsecutiveBlocks(std::span<const BlockIndex> indexes, Striping& striping) {
  for (; indexes.size() >= kStripeBlockCount; indexes = indexes.subspan(kStripeBlockCount)) {
    std::ranges::copy(indexes.first(kStripeBlockCount),
                      striping.stripes.emplace_back().blocks.begin());
  }
  for (const BlockIndex index : indexes) {
    striping.skipped.push_back({.block = index, .reason = SkipReason::kRemainder});
  }
}

// Appends to `stripes`, and returns the ungrouped blocks. Those of a part join the next one.
std::vector<BlockIndex> GroupByBucketAndLocality(const LocalityInput& input,
                                                 std::span<const Block> blocks,
                                                 std::vector<BlockIndex> indexes,
                                                 std::vector<StripeGroup>& stripes) {
  std::vector<BlockIndex> ungrouped;
  for (auto& part : PartitionByBucket(blocks, std::move(indexes), input.topology().rack_count())) {
    part.insert(part.end(), ungrouped.begin(), ungrouped.end());
    if (input.options().recombines) part = GroupForRecombination(input, std::move(part), stripes);
    ungrouped = GroupByLocality(input, part, stripes);
  }
  return ungrouped;
}

absl::Status AddListedStripes(size_t block_count, const StripingOptions& options,
                              Striping& striping) {
  std::vector<bool> is_listed(block_count);
  for (const auto& members : options.listed_stripes) {
    for (const BlockIndex index : members) {
      if (index >= block_count || is_listed[index]) {
        return absl::InvalidArgumentError(absl::StrFormat(
            "BuildStripes: block is %s: stripe_index=%d block_index=%d",
            index >= block_count ? "unknown" : "listed twice", striping.stripes.size(), index));
      }
      is_listed[index] = true;
    }
    striping.stripes.push_back({.blocks = members});
  }
  return absl::OkStatus();
}

bool ReachesParityRatio(std::span<const BlockIndex> members, std::span<const Block> blocks,
                        double parity_ratio) {
  double total_bytes = 0;
  double max_length = 0;
  for (const BlockIndex index : members) {
    total_bytes += blocks[index].length;
    max_length = std::max<double>(max_length, blocks[index].length);
  }
  return kStripeParityCount * max_length >= parity_ratio * total_bytes;
}

// Removes the stripes from `first_stripe` on that reach `parity_ratio`, and returns their blocks.
std::vector<BlockIndex> RemovePaddedStripes(std::span<const Block> blocks, double parity_ratio,
                                            size_t first_stripe, Striping& striping) {
  std::vector<BlockIndex> indexes;
  const auto removed = std::ranges::remove_if(
      std::span(striping.stripes).subspan(first_stripe), [&](const StripeGroup& stripe) {
        if (!ReachesParityRatio(stripe.blocks, blocks, parity_ratio)) return false;
        indexes.insert(indexes.end(), stripe.blocks.begin(), stripe.blocks.end());
        return true;
      });
  striping.stripes.resize(striping.stripes.size() - removed.size());
  return indexes;
}

// Returns `indexes` by descending length. Skips each block that is too long for the next nine.
std::vector<BlockIndex> OrderByLength(std::span<const Block> blocks, double max_parity_ratio,
                                      std::vector<BlockIndex> indexes, Striping& striping) {
  std::ranges::sort(indexes, std::greater(),
                    [&](BlockIndex index) { return std::pair(blocks[index].length, index); });
  std::vector<BlockIndex> ordered;
  for (std::span<const BlockIndex> rest = indexes; !rest.empty();) {
    const std::span members = rest.first(std::min(rest.size(), kStripeBlockCount));
    if (members.size() == kStripeBlockCount &&
        ReachesParityRatio(members, blocks, max_parity_ratio)) {
      striping.skipped.push_back({.block = rest.front(), .reason = SkipReason::kNoSpaceFreed});
      rest = rest.subspan(1);
    } else {
      ordered.insert(ordered.end(), members.begin(), members.end());
      rest = rest.subspan(members.size());
    }
  }
  return ordered;
}

}  // namespace

absl::StatusOr<StripePolicy> ParseStripePolicy(std::string_view name) {
  return ParseEnumName<StripePolicy>(kPolicyNames, name, "stripe_policy");
}

const char* GetStripePolicyName(StripePolicy policy) {
  return kPolicyNames[static_cast<size_t>(policy)];
}

absl::StatusOr<Striping> BuildStripes(const Topology& topology, std::span<const double> link_rates,
                                      std::span<const Block> blocks,
                                      const StripingOptions& options) {
  RETURN_IF_ERROR(CheckHolders(topology, blocks));
  Striping striping;
  if (options.policy == StripePolicy::kList) {
    RETURN_IF_ERROR(AddListedStripes(blocks.size(), options, striping));
  } else {
    striping.stripes.reserve(blocks.size() / kStripeBlockCount);
    for (auto& indexes : ListReadableBlocks(topology, blocks, striping.skipped)) {
      const size_t first_stripe = striping.stripes.size();
      if (options.policy == StripePolicy::kRandom) SeededRandom(options.seed).Shuffle(indexes);
      if (options.policy == StripePolicy::kLocality) {
        indexes = GroupByBucketAndLocality(LocalityInput(topology, link_rates, blocks, options),
                                           blocks, std::move(indexes), striping.stripes);
      }
      if (options.padding.regroups_by_length) {
        std::ranges::copy(RemovePaddedStripes(blocks, kPaddedParityRatio, first_stripe, striping),
                          std::back_inserter(indexes));
        indexes =
            OrderByLength(blocks, options.padding.max_parity_ratio, std::move(indexes), striping);
      }
      GroupConsecutiveBlocks(indexes, striping);
    }
  }
  for (const BlockIndex index : RemovePaddedStripes(blocks, options.padding.max_parity_ratio,
                                                    /*first_stripe=*/0, striping)) {
    striping.skipped.push_back({.block = index, .reason = SkipReason::kNoSpaceFreed});
  }
  return striping;
}

}  // namespace stripeline
