#include "planning/decode_chain.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

// A node with less than this fraction of the fastest link of its rack's sources only sends feeds.
constexpr double kMinHopRateFraction = 0.5;

struct SourceRack {
  RackId rack = kNoRack;
  absl::InlinedVector<const DecodeSource*, kMaxPiecesPerRack> sources;  // Cheapest first.
};

class DecodeChainBuilder {
 public:
  DecodeChainBuilder(size_t row_count, uint64_t length, RackId last_rack, const CostModel& costs,
                     double crossing_price)
      : costs_(costs),
        topology_(costs.topology()),
        row_count_(row_count),
        partial_bytes_(static_cast<double>(row_count * length)),
        last_rack_(last_rack),
        crossing_price_(crossing_price),
        result_{.chain = {.rows = static_cast<RowMask>((1U << row_count) - 1), .end = length}} {}

  DecodeChain Build(std::span<const DecodeSource> sources) && {
    GroupByRack(sources);
    KeepCheapestSources();
    // The first rack receives no partial.
    std::ranges::sort(racks_, {}, [&](const SourceRack& rack) {
      return std::pair(rack.rack == last_rack_, -costs_.GetPrice(GetUplinkIn(rack.rack)));
    });
    for (const SourceRack& rack : racks_) {
      if (IsFoldedInRack(rack)) AddHops(rack);
    }
    for (const SourceRack& rack : racks_) {
      if (IsFoldedInRack(rack)) continue;
      for (const DecodeSource* source : rack.sources) AddFeed(*source, ChooseReceivingHop(*source));
    }
    return std::move(result_);
  }

 private:
  double GetBytes(const DecodeSource& source) const {
    return static_cast<double>(result_.chain.ClipLength(source.length));
  }

  double GetReadCost(const DecodeSource* source) const {
    return GetBytes(*source) *
           (costs_.GetPrice(GetNodeOutLink(source->node)) + costs_.GetDiskPrice(source->node));
  }

  uint8_t GetInput(const DecodeSource& source) const {
    return static_cast<uint8_t>(
        std::ranges::find(result_.inputs, source.piece_index, &DecodeSource::piece_index) -
        result_.inputs.begin());
  }

  void GroupByRack(std::span<const DecodeSource> sources) {
    for (const DecodeSource& source : sources) {
      const RackId rack = topology_.rack_of(source.node);
      auto* entry = std::ranges::find(racks_, rack, &SourceRack::rack);
      if (entry == racks_.end()) entry = &racks_.emplace_back(SourceRack{.rack = rack});
      entry->sources.push_back(&source);
    }
    for (SourceRack& rack : racks_) {
      std::ranges::sort(rack.sources, {}, [&](const DecodeSource* source) {
        return std::pair(GetReadCost(source), source->piece_index);
      });
    }
  }

  // A knapsack over the racks: `selections[count]` is the cheapest choice of `count` sources.
  void KeepCheapestSources() {
    struct Selection {
      double cost = kUnlimitedRate;
      std::array<uint8_t, kStripePieceCount> counts{};  // By position in `racks_`.
    };
    using Selections = std::array<Selection, kStripeBlockCount + 1>;
    Selections selections;
    selections[0].cost = 0;
    for (size_t position = 0; position < racks_.size(); ++position) {
      const SourceRack& rack = racks_[position];
      const bool is_last = rack.rack == last_rack_;
      // `crossing_price_` also stands for the receiver's uplink, which is not known yet.
      const double exit_price =
          is_last ? 0 : costs_.GetPrice(GetUplinkOut(rack.rack)) + (2 * crossing_price_);
      const Selections previous = selections;
      if (is_last) selections = {};
      double read_cost = 0;
      double bytes = 0;
      for (size_t count = 1; count <= rack.sources.size(); ++count) {
        read_cost += GetReadCost(rack.sources[count - 1]);
        bytes += GetBytes(*rack.sources[count - 1]);
        const double cost = read_cost + (exit_price * std::min(bytes, partial_bytes_));
        for (size_t total = count; total <= kStripeBlockCount; ++total) {
          if (previous[total - count].cost + cost >= selections[total].cost) continue;
          selections[total] = previous[total - count];
          selections[total].cost += cost;
          selections[total].counts[position] = static_cast<uint8_t>(count);
        }
      }
    }
    size_t input = 0;
    for (size_t position = 0; position < racks_.size(); ++position) {
      racks_[position].sources.resize(selections.back().counts[position]);
      for (const DecodeSource* source : racks_[position].sources) {
        result_.inputs[input++] = *source;
        result_.cost += GetBytes(*source) * costs_.GetDiskPrice(source->node);
      }
    }
    std::ranges::sort(result_.inputs, {}, &DecodeSource::piece_index);
  }

  // At equal bytes a hop spreads the load over more uplinks than feeds do, but it must receive.
  bool IsFoldedInRack(const SourceRack& rack) const {
    double bytes = 0;
    for (const DecodeSource* source : rack.sources) bytes += GetBytes(*source);
    return rack.rack == last_rack_ || bytes > partial_bytes_ ||
           (bytes == partial_bytes_ && bytes > 0 && !IsSlowRack(topology_, rack.rack));
  }

  // With one row a hop costs no more than a feed. With more, the rack gets a single hop.
  void AddHops(const SourceRack& rack) {
    const auto get_rate = [&](const DecodeSource* source) {
      return topology_.link_rate(GetNodeInLink(source->node));
    };
    const double min_rate =
        kMinHopRateFraction * get_rate(std::ranges::max(rack.sources, {}, get_rate));
    const size_t first_hop = result_.chain.hops.size();
    absl::InlinedVector<const DecodeSource*, kMaxPiecesPerRack> feeders;
    for (const DecodeSource* source : rack.sources) {
      if (get_rate(source) >= min_rate &&
          (row_count_ == 1 || result_.chain.hops.size() == first_hop)) {
        AddHop(*source);
      } else {
        feeders.push_back(source);
      }
    }
    for (const DecodeSource* source : feeders) AddFeed(*source, first_hop);
  }

  void AddHop(const DecodeSource& source) {
    std::vector<Hop>& hops = result_.chain.hops;
    hops.push_back(
        {.node = source.node, .local_inputs = static_cast<InputMask>(1U << GetInput(source))});
    if (hops.size() > 1) AddTransfer(hops[hops.size() - 2].node, hops.size() - 1, partial_bytes_);
  }

  void AddFeed(const DecodeSource& source, size_t hop) {
    result_.chain.hops[hop].feeds.push_back({.input = GetInput(source), .source = source.node});
    AddTransfer(source.node, hop, GetBytes(source));
  }

  void AddTransfer(NodeId source, size_t hop, double bytes) {
    const NodeId node = result_.chain.hops[hop].node;
    const bool is_crossing = topology_.rack_of(source) != topology_.rack_of(node);
    result_.cost +=
        bytes * (costs_.GetPathPrice(source, node) + (is_crossing ? crossing_price_ : 0));
    received_bytes_[hop] += bytes;
  }

  size_t ChooseReceivingHop(const DecodeSource& source) const {
    const std::vector<Hop>& hops = result_.chain.hops;
    size_t best_hop = 0;
    double min_cost = kUnlimitedRate;
    for (size_t hop = 0; hop < hops.size(); ++hop) {
      const double price = costs_.GetPrice(GetUplinkIn(topology_.rack_of(hops[hop].node))) +
                           costs_.GetPrice(GetNodeInLink(hops[hop].node));
      if (const double cost = price * (received_bytes_[hop] + GetBytes(source)); cost < min_cost) {
        min_cost = cost;
        best_hop = hop;
      }
    }
    return best_hop;
  }

  const CostModel& costs_;
  const Topology& topology_;
  size_t row_count_;
  double partial_bytes_;
  RackId last_rack_;
  double crossing_price_;
  absl::InlinedVector<SourceRack, kStripePieceCount> racks_;
  std::array<double, kStripeBlockCount> received_bytes_{};  // By hop.
  DecodeChain result_;
};

}  // namespace

DecodeChain BuildDecodeChain(std::span<const DecodeSource> sources, size_t row_count,
                             uint64_t length, RackId last_rack, const CostModel& costs,
                             double crossing_price) {
  return DecodeChainBuilder(row_count, length, last_rack, costs, crossing_price).Build(sources);
}

}  // namespace stripeline
