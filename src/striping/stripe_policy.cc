#include "striping/stripe_policy.h"

#include <algorithm>
#include <utility>

#include "placement/enum_names.h"
#include "placement/random.h"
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

bool FreesSpace(const StripeGroup& stripe, std::span<const Block> blocks) {
  uint64_t total_bytes = 0;
  uint64_t max_length = 0;
  for (const BlockIndex index : stripe.blocks) {
    total_bytes += blocks[index].length;
    max_length = std::max<uint64_t>(max_length, blocks[index].length);
  }
  return (kReplicaCount - 1) * total_bytes > kStripeParityCount * max_length;
}

void SkipStripesThatFreeNoSpace(std::span<const Block> blocks, Striping& striping) {
  std::erase_if(striping.stripes, [&](const StripeGroup& stripe) {
    if (FreesSpace(stripe, blocks)) return false;
    for (const BlockIndex index : stripe.blocks) {
      striping.skipped.push_back({.block = index, .reason = SkipReason::kNoSpaceFreed});
    }
    return true;
  });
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
      if (options.policy == StripePolicy::kRandom) SeededRandom(options.seed).Shuffle(indexes);
      if (options.policy == StripePolicy::kLocality) {
        const LocalityInput input(topology, link_rates, blocks, options);
        if (options.recombines) {
          indexes = GroupForRecombination(input, std::move(indexes), striping.stripes);
        }
        indexes = GroupByLocality(input, indexes, striping.stripes);
      }
      GroupConsecutiveBlocks(indexes, striping);
    }
  }
  SkipStripesThatFreeNoSpace(blocks, striping);
  return striping;
}

}  // namespace stripeline
