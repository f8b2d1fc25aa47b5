#include "striping/locality.h"

#include <algorithm>
#include <utility>

#include "striping/block_pairs.h"
#include "striping/core_grouping.h"
#include "striping/slot_shortage.h"

namespace stripeline {
namespace {

// Blocks that leave the source rack for each block of a stripe with two core racks, or with one.
constexpr double kTwoCoreWeight = 0.2;
constexpr double kOneCoreWeight = 0.3;
// Each pass moves every block to its least loaded rack, which converges to the smallest makespan.
constexpr int kBalancingPassCount = 5;
// A smaller remainder costs less as raw feeds than the three parities of a stripe of its own.
constexpr size_t kMinRemainderForStripe = 4;
// Limits the search for blocks to pull in from one other rack.
constexpr size_t kMaxPullScanCount = 4096;

// A source rack is sparse if it has fewer blocks than this for each possible partner rack. Few of
// its stripes then get a second core rack.
constexpr size_t kMinBlocksPerPartner = 8;
// A sparse rack leaves a block to a rack that is this many times faster. Its uplink does better to
// send the parities of stripes in which it is the second core.
constexpr double kMinFasterSourceRatio = 4;
// A source rack sees only a third of the blocks that it shares with a partner. If that leaves more
// than this fraction of the stripes without one, their blocks are offered to all their racks.
constexpr double kMaxOneCoreFraction = 0.05;

// Assigns blocks to source racks.
class SourceAssignment {
 public:
  // `loads` holds the bytes that each rack sends for other blocks.
  SourceAssignment(const LocalityInput& input, const PairedBlocks& paired,
                   std::vector<double> loads)
      : input_(input),
        loads_(std::move(loads)),
        rack_blocks_(input.topology().rack_count()),
        is_closed_(input.topology().rack_count()),
        is_sparse_(input.topology().rack_count()) {
    const std::vector<BlockIndex>& indexes = paired.indexes;
    std::vector<RackId> sources(indexes.size(), kNoRack);
    for (int pass = 0; pass < kBalancingPassCount; ++pass) {
      for (size_t position = 0; position < indexes.size(); ++position) {
        const BlockRacks racks = input.GetRacks(indexes[position]);
        RackId& source = sources[position];
        if (source != kNoRack) loads_[source] -= GetLoad(indexes[position], racks, source);
        source = paired.is_second[position] ? sources[position - 1]
                                            : FindLeastLoadedRack(indexes[position], racks);
        loads_[source] += GetLoad(indexes[position], racks, source);
      }
      if (pass == 0) MarkSparseRacks(indexes, sources);
    }
    for (size_t position = 0; position < indexes.size(); ++position) {
      rack_blocks_[sources[position]].push_back(indexes[position]);
    }
  }

  // Returns the racks that are not closed, the one that needs longest first.
  std::vector<RackId> ListOpenRacks() const {
    std::vector<RackId> racks;
    for (RackId rack = 0; rack < is_closed_.size(); ++rack) {
      if (!is_closed_[rack]) racks.push_back(rack);
    }
    std::ranges::sort(racks, {}, [&](RackId rack) { return std::pair(-GetTime(rack, 0), rack); });
    return racks;
  }

  // Exchanges blocks with open racks until the rack has a multiple of ten, and returns them.
  // Appends the remainder to `ungrouped` if that fails.
  std::vector<BlockIndex> CloseRack(RackId rack, std::vector<BlockIndex>& ungrouped) {
    is_closed_[rack] = true;
    std::vector<BlockIndex>& blocks = rack_blocks_[rack];
    const std::vector<RackId> open_racks = ListOpenRacks();
    PullFillers(rack, open_racks);
    input_.SortByDescendingLength(blocks);
    if (!open_racks.empty() && ShouldRoundUp(rack, open_racks.front()))
      PullBlocks(rack, open_racks);
    PushRemainder(rack);
    if (GetRemainder(rack) >= kMinRemainderForStripe) PullBlocks(rack, open_racks);
    while (GetRemainder(rack) != 0) {
      ungrouped.push_back(blocks.back());
      blocks.pop_back();
    }
    return std::move(blocks);
  }

 private:
  double GetLoad(BlockIndex index, const BlockRacks& racks, RackId source) const {
    return input_.block(index).length *
           (input_.AllowsTwoCores(racks, source) ? kTwoCoreWeight : kOneCoreWeight);
  }

  double GetTime(RackId rack, double extra_load) const {
    return (loads_[rack] + extra_load) / input_.source_rate(rack);
  }

  size_t GetRemainder(RackId rack) const { return rack_blocks_[rack].size() % kStripeBlockCount; }

  // A stripe with a slow second core keeps only two blocks whose racks are both slow, if it keeps a
  // margin. A slow rack with enough of those stripes to fill its uplink needs none of its own.
  void MarkSparseRacks(std::span<const BlockIndex> indexes, std::span<const RackId> sources) {
    std::vector<size_t> counts(is_sparse_.size());
    for (const RackId source : sources) ++counts[source];
    std::vector<size_t> core_bound_counts(is_sparse_.size());
    if (input_.options().max_pieces_per_rack <= kPreferredPiecesPerRack) {
      for (const BlockIndex index : indexes) {
        const BlockRacks racks = input_.GetRacks(index);
        for (const RackId rack : racks) {
          const auto is_faster = [&](RackId other) { return IsFarFaster(other, rack); };
          if (std::ranges::count_if(racks, is_faster) == 1) ++core_bound_counts[rack];
        }
      }
    }
    for (RackId rack = 0; rack < counts.size(); ++rack) {
      is_sparse_[rack] = counts[rack] < kMinBlocksPerPartner * counts.size() ||
                         counts[rack] <= core_bound_counts[rack];
    }
  }

  bool IsFarFaster(RackId rack, RackId reference_rack) const {
    return input_.source_rate(rack) >= kMinFasterSourceRatio * input_.source_rate(reference_rack);
  }

  bool HasFasterSource(RackId rack, const BlockRacks& racks) const {
    return is_sparse_[rack] && std::ranges::any_of(racks, [&](RackId other) {
             return !is_sparse_[other] && !is_closed_[other] &&
                    input_.AllowsTwoCores(racks, other) && IsFarFaster(other, rack);
           });
  }

  // Returns kNoRack if all of `racks` are closed.
  RackId FindLeastLoadedRack(BlockIndex index, const BlockRacks& racks) const {
    RackId best_rack = kNoRack;
    double best_time = kUnlimitedRate;
    for (const RackId rack : racks) {
      if (is_closed_[rack] || HasFasterSource(rack, racks)) continue;
      if (const double time = GetTime(rack, GetLoad(index, racks, rack)); time < best_time) {
        best_time = time;
        best_rack = rack;
      }
    }
    return best_rack;
  }

  // Returns whether rounding up leaves `rack` nearer to the time of `busiest_rack` than rounding
  // down. Blocks pushed earlier raise that time, so rounding errors do not accumulate.
  bool ShouldRoundUp(RackId rack, RackId busiest_rack) const {
    const size_t remainder = GetRemainder(rack);
    if (remainder == 0) return false;
    const double mean_load = loads_[rack] / static_cast<double>(rack_blocks_[rack].size());
    const double blocks_to_midpoint = (kStripeBlockCount / 2.0) - static_cast<double>(remainder);
    return GetTime(rack, blocks_to_midpoint * mean_load) <= GetTime(busiest_rack, 0);
  }

  void MoveBlock(RackId from, size_t position, RackId to) {
    std::vector<BlockIndex>& blocks = rack_blocks_[from];
    AddBlock(blocks[position], from, to);
    blocks.erase(blocks.begin() + static_cast<ptrdiff_t>(position));
  }

  // The caller removes the block from the list of `from`.
  void AddBlock(BlockIndex index, RackId from, RackId to) {
    const BlockRacks racks = input_.GetRacks(index);
    loads_[from] -= GetLoad(index, racks, from);
    rack_blocks_[to].push_back(index);
    loads_[to] += GetLoad(index, racks, to);
  }

  // Takes blocks that can be kept outside the racks whose slots the rack's own blocks overfill.
  void PullFillers(RackId rack, std::span<const RackId> donors) {
    const SlotShortage shortage = FindSlotShortage(input_, rack, rack_blocks_[rack]);
    if (shortage.filler_count == 0) return;
    const auto is_filler = [&](BlockIndex index) {
      const BlockRacks racks = input_.GetRacks(index);
      return racks.Contains(rack) &&
             std::ranges::any_of(racks, [&](RackId other) { return !shortage.is_full[other]; });
    };
    double available_count = 0;
    for (const RackId donor : donors)
      available_count += static_cast<double>(std::ranges::count_if(rack_blocks_[donor], is_filler));
    // Every donor gives the same fraction of its fillers.
    const double fraction = shortage.filler_count / std::max(available_count, 1.0);
    double due_count = 0;
    for (const RackId donor : donors) {
      std::erase_if(rack_blocks_[donor], [&](BlockIndex index) {
        if (!is_filler(index)) return false;
        due_count += fraction;
        if (due_count < 1) return false;
        --due_count;
        AddBlock(index, donor, rack);
        return true;
      });
    }
  }

  void PushRemainder(RackId rack) {
    for (size_t position = rack_blocks_[rack].size(); position-- > 0 && GetRemainder(rack) != 0;) {
      const BlockIndex index = rack_blocks_[rack][position];
      const RackId target = FindLeastLoadedRack(index, input_.GetRacks(index));
      if (target != kNoRack) MoveBlock(rack, position, target);
    }
  }

  void PullBlocks(RackId rack, std::span<const RackId> donors) {
    for (const RackId donor : donors) {
      const size_t count = rack_blocks_[donor].size();
      const size_t scan_end = count - std::min(count, kMaxPullScanCount);
      for (size_t position = count; position-- > scan_end && GetRemainder(rack) != 0;) {
        if (input_.GetRacks(rack_blocks_[donor][position]).Contains(rack)) {
          MoveBlock(donor, position, rack);
        }
      }
    }
  }

  const LocalityInput& input_;
  std::vector<double> loads_;
  std::vector<std::vector<BlockIndex>> rack_blocks_;
  std::vector<bool> is_closed_;
  std::vector<bool> is_sparse_;
};

// Makes the less loaded core rack of each stripe its source. Returns the bytes of each rack.
std::vector<double> BalanceSourceRacks(const LocalityInput& input, std::span<StripeGroup> stripes) {
  std::vector<double> loads(input.topology().rack_count());
  const auto get_load = [&](const StripeGroup& stripe) {
    double bytes = 0;
    for (const BlockIndex index : stripe.blocks) bytes += input.block(index).length;
    return bytes * (stripe.alternate_rack == kNoRack ? kOneCoreWeight : kTwoCoreWeight);
  };
  for (const StripeGroup& stripe : stripes) {
    // The leftovers of an earlier metadata group have no core rack.
    if (stripe.source_rack != kNoRack) loads[stripe.source_rack] += get_load(stripe);
  }
  for (StripeGroup& stripe : stripes) {
    if (stripe.alternate_rack == kNoRack) continue;
    const double load = get_load(stripe);
    const auto get_time = [&](RackId rack) {
      return (loads[rack] + load) / input.source_rate(rack);
    };
    loads[stripe.source_rack] -= load;
    if (get_time(stripe.alternate_rack) < get_time(stripe.source_rack))
      std::swap(stripe.source_rack, stripe.alternate_rack);
    loads[stripe.source_rack] += load;
  }
  return loads;
}

// Appends to `stripes`, and balances the racks together with the stripes that it has already.
std::vector<BlockIndex> GroupBySource(const LocalityInput& input,
                                      std::span<const BlockIndex> indexes,
                                      std::vector<StripeGroup>& stripes) {
  SourceAssignment assignment(input, PairBlocks(input, indexes),
                              BalanceSourceRacks(input, stripes));
  std::vector<BlockIndex> ungrouped;
  for (const RackId rack : assignment.ListOpenRacks()) {
    GroupSourceRack(input, rack, assignment.CloseRack(rack, ungrouped), stripes);
  }
  return ungrouped;
}

}  // namespace

std::vector<BlockIndex> GroupByLocality(const LocalityInput& input,
                                        std::span<const BlockIndex> indexes,
                                        std::vector<StripeGroup>& stripes) {
  const size_t earlier_count = stripes.size();
  std::vector<BlockIndex> ungrouped = GroupBySource(input, indexes, stripes);
  const std::span added = std::span(stripes).subspan(earlier_count);
  const auto lacks_second_core = [&](const StripeGroup& stripe) {
    return stripe.alternate_rack == kNoRack &&
           input.AllowsTwoCores(input.GetRacks(stripe.blocks.front()), stripe.source_rack);
  };
  const auto one_core_count = std::ranges::count_if(added, lacks_second_core);
  if (static_cast<double>(one_core_count) <=
      kMaxOneCoreFraction * static_cast<double>(added.size())) {
    return ungrouped;
  }
  for (const StripeGroup& stripe : added) {
    if (!lacks_second_core(stripe)) continue;
    ungrouped.insert(ungrouped.end(), stripe.blocks.begin(), stripe.blocks.end());
  }
  stripes.resize(stripes.size() - std::ranges::remove_if(added, lacks_second_core).size());
  return GroupBySource(input, GroupByRackPairs(input, std::move(ungrouped), stripes), stripes);
}

}  // namespace stripeline
