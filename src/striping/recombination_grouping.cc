#include "striping/recombination_grouping.h"

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

namespace stripeline {
namespace {

// A recombined stripe sends two rows through its source's uplink instead of three.
constexpr double kRecombinedLoadRatio = 2.0 / 3;
// Racks are slow only if they need this much longer than a balanced batch.
constexpr double kMinSlowTimeRatio = 1.05;
// A stripe's shortest block is at least this fraction of its longest.
constexpr double kMinLengthRatio = 0.8;
// Node links in slow racks send 16 blocks for a recombined stripe. A rack gains only if that takes
// less time than its uplink needs for three.
constexpr double kMinNodeToUplinkRatio = 16.0 / 3;

bool HasFastNodeLinks(const Topology& topology, RackId rack) {
  double node_cap = 0;
  for (const NodeId node : topology.nodes_in_rack(rack))
    node_cap += topology.link_cap(GetNodeOutLink(node));
  return node_cap > kMinNodeToUplinkRatio * topology.link_cap(GetUplinkOut(rack));
}

// Returns whether each rack is slow. The slow racks are the largest set of the slowest ones whose
// exclusive blocks could set the batch's time, even after smaller sets have gained by
// recombination.
std::vector<bool> FindSlowRacks(const LocalityInput& input, std::span<const BlockIndex> indexes) {
  const size_t rack_count = input.topology().rack_count();
  const auto get_order = [&](RackId rack) { return std::pair(input.source_rate(rack), rack); };
  std::vector<double> bytes_by_fastest_rack(rack_count);
  for (const BlockIndex index : indexes) {
    bytes_by_fastest_rack[std::ranges::max(input.GetRacks(index), {}, get_order)] +=
        input.block(index).length;
  }
  std::vector<RackId> racks(rack_count);
  std::iota(racks.begin(), racks.end(), 0);
  std::ranges::sort(racks, {}, get_order);
  std::vector<double> prefix_times;
  double bytes = 0;
  double rate = 0;
  for (const RackId rack : racks) {
    bytes += bytes_by_fastest_rack[rack];
    rate += input.source_rate(rack);
    prefix_times.push_back(bytes / rate);
  }
  const double min_time = std::max(kMinSlowTimeRatio * prefix_times.back(),
                                   kRecombinedLoadRatio * std::ranges::max(prefix_times));
  while (!racks.empty() && prefix_times[racks.size() - 1] <= min_time) racks.pop_back();
  std::vector<bool> is_slow(rack_count);
  for (const RackId rack : racks) is_slow[rack] = true;
  return is_slow;
}

// The ungrouped blocks that two racks share, the longest last.
struct RackPair {
  std::vector<BlockIndex> blocks;
  bool is_slow = false;  // Whether both racks are.
};

// Chooses how many blocks one stripe takes from each of a source rack's pairs, so that every block
// can keep a replica beside the parities, and on a fast rack if it has one there.
class StripeSelection {
 public:
  // `pairs` has the slow ones first, and then the larger. The first `parity_rack_count` get a
  // parity.
  StripeSelection(std::span<RackPair* const> pairs, size_t parity_rack_count, size_t slot_count)
      : source_slot_count_(slot_count) {
    const auto parity_pairs = pairs.first(std::min(parity_rack_count, pairs.size()));
    for (RackPair* pair : parity_pairs) {
      if (pair->is_slow) TakeForPartner(pair, slot_count, kRecombinedSharedCount);
    }
    TakeForSource(parity_pairs, kRecombinedSharedCount);
    for (RackPair* pair : parity_pairs) TakeForPartner(pair, slot_count, kRecombinedSharedCount);
    if (members_.size() < kRecombinedSharedCount) return;

    // Any blocks complete the stripe, so they come from the pairs that are too small to share.
    const auto other_pairs = pairs.subspan(parity_pairs.size());
    for (size_t index = other_pairs.size(); index-- > 0;) {
      if (other_pairs[index]->is_slow)
        TakeForPartner(other_pairs[index], slot_count, kStripeBlockCount);
    }
    for (RackPair* pair : parity_pairs) {
      if (pair->is_slow) TakeForPartner(pair, slot_count, kStripeBlockCount);
    }
    TakeForSource(parity_pairs, kStripeBlockCount);
    for (RackPair* pair : other_pairs) TakeForPartner(pair, slot_count, kStripeBlockCount);
  }

  // Returns the number of members that exist only in slow racks, or 0 if the stripe is incomplete.
  size_t CountSlowBlocks() const {
    if (members_.size() < kStripeBlockCount) return 0;
    return std::ranges::count(members_, true, &RackPair::is_slow);
  }

  StripeGroup ExtractStripe(RackId source) const {
    StripeGroup stripe{.source_rack = source};
    for (size_t index = 0; index < kStripeBlockCount; ++index) {
      stripe.blocks[index] = members_[index]->blocks.back();
      members_[index]->blocks.pop_back();
    }
    return stripe;
  }

 private:
  size_t CountTaken(const RackPair* pair) const { return std::ranges::count(members_, pair); }

  // Takes blocks that stay in the pair's other rack.
  void TakeForPartner(RackPair* pair, size_t slot_count, size_t max_member_count) {
    while (members_.size() < max_member_count &&
           CountTaken(pair) < std::min(slot_count, pair->blocks.size())) {
      members_.push_back(pair);
    }
  }

  // Takes blocks that stay in the source rack.
  void TakeForSource(std::span<RackPair* const> pairs, size_t max_member_count) {
    const auto count_available = [&](const RackPair* pair) {
      return pair->is_slow ? pair->blocks.size() - CountTaken(pair) : 0;
    };
    for (; members_.size() < max_member_count && source_slot_count_ > 0; --source_slot_count_) {
      RackPair* pair = std::ranges::max(pairs, {}, count_available);
      if (count_available(pair) == 0) return;
      members_.push_back(pair);
    }
  }

  size_t source_slot_count_;
  absl::InlinedVector<RackPair*, kStripeBlockCount> members_;
};

class RecombinationGrouper {
 public:
  RecombinationGrouper(const LocalityInput& input, std::vector<bool> is_slow,
                       std::vector<StripeGroup>& stripes)
      : input_(input),
        is_slow_(std::move(is_slow)),
        slot_count_(input.options().max_pieces_per_rack - 1),
        loads_(is_slow_.size()),
        stripes_(stripes) {
    for (RackId rack = 0; rack < is_slow_.size(); ++rack) {
      is_source_.push_back(is_slow_[rack] && HasFastNodeLinks(input.topology(), rack));
    }
  }

  bool IsCandidate(BlockIndex index) const {
    const BlockRacks racks = input_.GetRacks(index);
    return racks.count == 2 && (is_source_[racks.racks[0]] || is_source_[racks.racks[1]]);
  }

  // `indexes` are candidates of similar length, the longest first.
  void GroupBlocks(std::span<const BlockIndex> indexes) {
    absl::node_hash_map<std::pair<RackId, RackId>, RackPair> pairs;
    std::vector<std::vector<RackPair*>> rack_pairs(is_slow_.size());
    for (size_t position = indexes.size(); position-- > 0;) {
      const BlockRacks racks = input_.GetRacks(indexes[position]);
      RackPair& pair =
          pairs[std::pair<RackId, RackId>(std::minmax(racks.racks[0], racks.racks[1]))];
      if (pair.blocks.empty()) {
        pair.is_slow = is_slow_[racks.racks[0]] && is_slow_[racks.racks[1]];
        for (const RackId rack : racks) rack_pairs[rack].push_back(&pair);
      }
      pair.blocks.push_back(indexes[position]);
    }
    const double length = input_.block(indexes.front()).length;
    // Stripes take blocks that a fast rack could send only when no others fit.
    for (size_t min_slow_count = kStripeBlockCount; min_slow_count >= 2 * slot_count_;
         --min_slow_count) {
      std::vector<RackId> sources;
      for (RackId rack = 0; rack < is_slow_.size(); ++rack) {
        if (is_source_[rack] && !rack_pairs[rack].empty()) sources.push_back(rack);
      }
      while (!sources.empty()) {
        const auto source = std::ranges::min_element(sources, {}, [&](RackId rack) {
          return (loads_[rack] + length) / input_.source_rate(rack);
        });
        if (!FormStripe(*source, rack_pairs[*source], min_slow_count)) sources.erase(source);
      }
    }
  }

 private:
  bool FormStripe(RackId source, std::vector<RackPair*>& pairs, size_t min_slow_count) {
    std::ranges::sort(pairs, std::greater(), [](const RackPair* pair) {
      return std::pair(pair->is_slow && !pair->blocks.empty(), pair->blocks.size());
    });
    // With two, the third parity stays in the relay's rack, which saves a crossing.
    for (const size_t parity_rack_count : {2, 3}) {
      const StripeSelection selection(pairs, parity_rack_count, slot_count_);
      if (selection.CountSlowBlocks() < min_slow_count) continue;
      stripes_.push_back(selection.ExtractStripe(source));
      loads_[source] += input_.block(stripes_.back().blocks.front()).length;
      return true;
    }
    return false;
  }

  const LocalityInput& input_;
  std::vector<bool> is_slow_;
  std::vector<bool> is_source_;
  size_t slot_count_;  // The blocks that a rack can keep beside a parity.
  std::vector<double> loads_;
  std::vector<StripeGroup>& stripes_;
};

}  // namespace

std::vector<BlockIndex> GroupForRecombination(const LocalityInput& input,
                                              std::vector<BlockIndex> indexes,
                                              std::vector<StripeGroup>& stripes) {
  const size_t slot_count = input.options().max_pieces_per_rack - 1;
  if (indexes.empty() || kStripeParityCount * slot_count < kRecombinedSharedCount) return indexes;
  std::vector<bool> is_slow = FindSlowRacks(input, indexes);
  if (std::ranges::count(is_slow, true) < 2) return indexes;

  const size_t earlier_count = stripes.size();
  RecombinationGrouper grouper(input, std::move(is_slow), stripes);
  std::vector<BlockIndex> candidates;
  std::ranges::copy_if(indexes, std::back_inserter(candidates),
                       [&](BlockIndex index) { return grouper.IsCandidate(index); });
  input.SortByDescendingLength(candidates);
  for (auto begin = candidates.begin(); begin != candidates.end();) {
    const double min_length = kMinLengthRatio * input.block(*begin).length;
    const auto end = std::partition_point(begin, candidates.end(), [&](BlockIndex index) {
      return input.block(index).length >= min_length;
    });
    grouper.GroupBlocks({begin, end});
    begin = end;
  }

  std::vector<bool> is_grouped(size_t{std::ranges::max(indexes)} + 1);
  for (const StripeGroup& stripe : std::span(stripes).subspan(earlier_count)) {
    for (const BlockIndex index : stripe.blocks) is_grouped[index] = true;
  }
  std::erase_if(indexes, [&](BlockIndex index) { return is_grouped[index]; });
  return indexes;
}

}  // namespace stripeline
