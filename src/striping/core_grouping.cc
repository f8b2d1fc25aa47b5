#include "striping/core_grouping.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <tuple>
#include <utility>

#include "striping/stripe_dealer.h"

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

constexpr size_t DivideRoundingUp(size_t count, size_t divisor) {
  return (count + divisor - 1) / divisor;
}

// Chooses a second core rack, the partner, for each block of one band. A block has two possible
// partners. Each partner in turn takes the blocks that have no later chance, half of the others,
// and as many more as complete its stripes, so that only the last partners leave a remainder.
class PartnerAssignment {
 public:
  PartnerAssignment(const LocalityInput& input, RackId source, std::span<const BlockIndex> band,
                    std::vector<BlockIndex>& ungrouped)
      : input_(input),
        source_(source),
        partner_members_(input.topology().rack_count()),
        is_finished_(input.topology().rack_count()),
        ungrouped_(ungrouped) {
    for (const BlockIndex index : band) {
      const BlockRacks racks = input.GetRacks(index);
      if (!input.AllowsTwoCores(racks)) {
        ungrouped.push_back(index);
        continue;
      }
      Member member{.index = index};
      std::ranges::remove_copy(racks, member.partners.begin(), source);
      for (const RackId partner : member.partners) {
        partner_members_[partner].push_back(members_.size());
      }
      members_.push_back(member);
    }
  }

  void BuildStripes(std::vector<StripeGroup>& stripes) {
    for (const RackId partner : ListPartners()) {
      std::vector<BlockIndex> chosen = TakeBlocks(partner);
      is_finished_[partner] = true;
      DealStripes(input_, {.source = source_, .partner = partner}, chosen, stripes, ungrouped_);
    }
    for (const Member& member : members_) {
      if (!member.is_taken) ungrouped_.push_back(member.index);
    }
  }

 private:
  struct Member {
    BlockIndex index = 0;
    std::array<RackId, 2> partners{};
    bool is_taken = false;

    RackId GetOtherPartner(RackId partner) const {
      return partners[partners[0] == partner ? 1 : 0];
    }
  };

  // Slow racks go first, because they need the blocks of fast racks to complete their stripes, and
  // then racks with few blocks.
  std::vector<RackId> ListPartners() const {
    std::vector<RackId> partners;
    for (RackId rack = 0; rack < partner_members_.size(); ++rack) {
      if (!partner_members_[rack].empty()) partners.push_back(rack);
    }
    std::ranges::sort(partners, {}, [&](RackId rack) {
      return std::tuple(input_.read_rate(rack), partner_members_[rack].size(), rack);
    });
    return partners;
  }

  std::vector<BlockIndex> TakeBlocks(RackId partner) {
    const CoreRacks cores{.source = source_, .partner = partner};
    // In order of preference. A block whose other partner is faster is taken only as a filler.
    std::vector<Member*> required;
    std::vector<Member*> fillers;
    std::vector<Member*> optional;
    size_t core_bound_count = 0;
    bool is_next_required = true;
    for (const size_t position : partner_members_[partner]) {
      Member& member = members_[position];
      if (member.is_taken) continue;
      const RackId other = member.GetOtherPartner(partner);
      if (!is_finished_[other] && IsSlowerForReads(input_, partner, other)) {
        fillers.push_back(&member);
      } else if (is_finished_[other] || std::exchange(is_next_required, !is_next_required)) {
        required.push_back(&member);
        if (IsCoreBound(input_, cores, other)) ++core_bound_count;
      } else {
        optional.push_back(&member);
      }
    }
    const size_t stripe_count =
        std::max(DivideRoundingUp(required.size(), kStripeBlockCount),
                 std::min(DivideRoundingUp(core_bound_count, CountCoreSlots(input_, cores)),
                          DivideRoundingUp(required.size() + fillers.size(), kStripeBlockCount)));
    // If too few blocks are available, those with a later chance are the ones to leave.
    std::ranges::partition(required, [&](const Member* member) {
      return static_cast<bool>(is_finished_[member->GetOtherPartner(partner)]);
    });
    required.insert(required.end(), fillers.begin(), fillers.end());
    required.insert(required.end(), optional.begin(), optional.end());
    required.resize(std::min(stripe_count, required.size() / kStripeBlockCount) *
                    kStripeBlockCount);
    std::vector<BlockIndex> chosen;
    for (Member* member : required) {
      member->is_taken = true;
      chosen.push_back(member->index);
    }
    return chosen;
  }

  const LocalityInput& input_;
  RackId source_;
  std::vector<Member> members_;
  std::vector<std::vector<size_t>> partner_members_;  // Positions in `members_`, by RackId.
  std::vector<bool> is_finished_;
  std::vector<BlockIndex>& ungrouped_;
};

// Returns the blocks that the round leaves ungrouped.
std::vector<BlockIndex> RunRound(const LocalityInput& input, RackId source, const Round& round,
                                 std::span<const BlockIndex> sorted_indexes,
                                 std::vector<StripeGroup>& stripes) {
  std::vector<BlockIndex> ungrouped;
  while (!sorted_indexes.empty()) {
    const double min_length = input.block(sorted_indexes.front()).length / round.max_length_ratio;
    const auto band_end = std::ranges::partition_point(
        sorted_indexes, [&](BlockIndex index) { return input.block(index).length >= min_length; });
    const std::span band(sorted_indexes.begin(), band_end);
    if (round.has_two_cores) {
      PartnerAssignment(input, source, band, ungrouped).BuildStripes(stripes);
    } else {
      DealStripes(input, {.source = source}, band, stripes, ungrouped);
    }
    sorted_indexes = sorted_indexes.subspan(band.size());
  }
  return ungrouped;
}

void GroupAllBlocks(const LocalityInput& input, RackId source, size_t block_count,
                    std::vector<StripeGroup>& stripes) {
  std::vector<BlockIndex> ungrouped(block_count);
  std::iota(ungrouped.begin(), ungrouped.end(), 0);
  input.SortByDescendingLength(ungrouped);
  for (const Round& round : kRounds) {
    ungrouped = RunRound(input, source, round, ungrouped, stripes);
    input.SortByDescendingLength(ungrouped);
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

}  // namespace stripeline
