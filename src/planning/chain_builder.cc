#include "planning/chain_builder.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <tuple>

namespace stripeline {
namespace {

// A source node with the inputs that are read from it.
struct Source {
  NodeId node = kNoNode;
  RackId rack = kNoRack;
  InputMask inputs = 0;
  bool may_be_hop = false;
  double bytes = 0;
  double in_price = 0;
  double out_price = 0;
  double uplink_in_price = 0;
  double uplink_out_price = 0;
  double in_seconds_per_byte = 0;
  double out_seconds_per_byte = 0;
  double hop_cost = 0;  // How much more the node costs as a hop than as a feeder.
};

double GetPathPrice(const Source& from, const Source& to) {
  return from.out_price + to.in_price +
         (from.rack == to.rack ? 0 : from.uplink_out_price + to.uplink_in_price);
}

// One choice of hops. Indexes are positions in the section's sources.
struct Layout {
  absl::InlinedVector<uint8_t, kStripeBlockCount> hops;
  std::array<uint8_t, kStripeBlockCount> feed_hops{};  // Position in `hops`, by input.
  double byte_cost = 0;
  double peak_s = 0;
};

// Builds the consecutive hops that fold `inputs`.
class SectionBuilder {
 public:
  SectionBuilder(const StripeProblem& problem, const ChainRequest& request, InputMask inputs,
                 bool is_last, PricedChain& result)
      : costs_(problem.costs()),
        result_(result),
        transfer_price_(problem.transfer_price()),
        has_predecessor_(!result.chain.hops.empty()) {
    double max_bytes = 0;
    for (uint32_t mask = inputs; mask != 0; mask &= mask - 1) {
      const size_t input = std::countr_zero(mask);
      input_bytes_[input] = static_cast<double>(result.chain.ClipLength(problem.length(input)));
      max_bytes = std::max(max_bytes, input_bytes_[input]);
      Source& source = FindOrAddSource(request.sources[input]);
      source.inputs |= 1U << input;
      source.bytes += input_bytes_[input];
      result.byte_cost += input_bytes_[input] * costs_.GetDiskPrice(source.node);
      source.may_be_hop |= HasBit(request.hop_inputs, input);
    }
    if (is_last) max_bytes = static_cast<double>(request.end - request.begin);
    partial_bytes_ = std::popcount(request.rows) * max_bytes;
    exit_bytes_ = is_last ? partial_bytes_ - max_bytes : partial_bytes_;
    SortSources();
    for (const Source& source : sources_) {
      if (source.may_be_hop || source.rack == sources_[0].rack) continue;
      import_s_ += source.bytes * costs_.GetSecondsPerByte(GetUplinkIn(sources_[0].rack));
    }
  }

  void AppendHops() {
    const size_t max_count = std::ranges::count(sources_, true, &Source::may_be_hop);
    Layout best = EvaluateLayout(1);
    // Each further hop lowers the peak less, so the counts get sparser.
    for (size_t count = 1; count < max_count;) {
      count = std::min(count + 1 + (count / 2), max_count);
      if (Layout layout = EvaluateLayout(count); GetCost(layout) < GetCost(best)) best = layout;
    }
    std::vector<Hop>& hops = result_.chain.hops;
    const size_t first_hop = hops.size();
    hops.reserve(first_hop + best.hops.size());
    for (const uint8_t index : best.hops) {
      hops.push_back({.node = sources_[index].node, .local_inputs = sources_[index].inputs});
    }
    for (const Source& source : std::span(sources_).subspan(best.hops.size())) {
      for (uint32_t mask = source.inputs; mask != 0; mask &= mask - 1) {
        const auto input = static_cast<uint8_t>(std::countr_zero(mask));
        hops[first_hop + best.feed_hops[input]].feeds.push_back(
            {.input = input, .source = source.node});
      }
    }
    result_.byte_cost += best.byte_cost;
    result_.peak_s = std::max(result_.peak_s, best.peak_s);
  }

  double exit_bytes() const { return exit_bytes_; }

 private:
  double GetCost(const Layout& layout) const {
    return layout.byte_cost + costs_.GetPeakCost(layout.peak_s);
  }

  Source& FindOrAddSource(NodeId node) {
    auto* source = std::ranges::find(sources_, node, &Source::node);
    if (source != sources_.end()) return *source;
    const RackId rack = costs_.topology().rack_of(node);
    return sources_.emplace_back(
        Source{.node = node,
               .rack = rack,
               .in_price = costs_.GetPrice(GetNodeInLink(node)),
               .out_price = costs_.GetPrice(GetNodeOutLink(node)),
               .uplink_in_price = costs_.GetPrice(GetUplinkIn(rack)),
               .uplink_out_price = costs_.GetPrice(GetUplinkOut(rack)),
               .in_seconds_per_byte = costs_.GetSecondsPerByte(GetNodeInLink(node)),
               .out_seconds_per_byte = costs_.GetSecondsPerByte(GetNodeOutLink(node))});
  }

  // Puts the best single encoder first, then the other sources by their cost as a hop.
  void SortSources() {
    double total_bytes = 0;
    for (const Source& source : sources_) total_bytes += source.bytes;
    const auto get_cost = [&](const Source& source, double in_bytes, double out_bytes) {
      if (!source.may_be_hop) return kUnlimitedRate;
      const double in_price =
          source.in_price + (source.in_seconds_per_byte *
                             costs_.GetPeakWeight(in_bytes * source.in_seconds_per_byte));
      return ((in_bytes - source.bytes) * in_price) +
             ((out_bytes - source.bytes) * source.out_price);
    };
    for (Source& source : sources_)
      source.hop_cost = get_cost(source, partial_bytes_, partial_bytes_);
    std::ranges::min_element(sources_, {}, [&](const Source& source) {
      return get_cost(source, total_bytes, exit_bytes_);
    })->hop_cost = -kUnlimitedRate;
    std::ranges::sort(sources_, {}, &Source::hop_cost);
  }

  // Makes the first `hop_count` sources hops, with those of one rack adjacent.
  Layout EvaluateLayout(size_t hop_count) const {
    Layout layout{.peak_s = import_s_};
    layout.hops.resize(hop_count);
    std::iota(layout.hops.begin(), layout.hops.end(), 0);
    std::ranges::sort(layout.hops, {}, [&](uint8_t index) {
      return std::tuple(sources_[index].rack != sources_[0].rack, sources_[index].rack, index);
    });
    std::array<double, kStripeBlockCount> in_bytes{};
    for (size_t position = 0; position < hop_count; ++position) {
      const Source& hop = sources_[layout.hops[position]];
      const bool is_last = position + 1 == hop_count;
      const double out_bytes = is_last ? exit_bytes_ : partial_bytes_;
      layout.byte_cost += out_bytes * transfer_price_;
      in_bytes[position] = position > 0 || has_predecessor_ ? partial_bytes_ : 0;
      layout.byte_cost +=
          out_bytes * (is_last ? hop.out_price + hop.uplink_out_price
                               : GetPathPrice(hop, sources_[layout.hops[position + 1]]));
      layout.peak_s = std::max({layout.peak_s, out_bytes * hop.out_seconds_per_byte,
                                in_bytes[position] * hop.in_seconds_per_byte});
    }
    for (const Source& source : std::span(sources_).subspan(hop_count)) {
      layout.peak_s = std::max(layout.peak_s, source.bytes * source.out_seconds_per_byte);
      for (uint32_t mask = source.inputs; mask != 0; mask &= mask - 1) {
        AssignFeed(source, std::countr_zero(mask), in_bytes, layout);
      }
    }
    return layout;
  }

  void AssignFeed(const Source& source, size_t input,
                  std::array<double, kStripeBlockCount>& in_bytes, Layout& layout) const {
    const double bytes = input_bytes_[input];
    const auto get_byte_cost = [&](size_t position) {
      return bytes * GetPathPrice(source, sources_[layout.hops[position]]);
    };
    const auto get_peak = [&](size_t position) {
      return std::max(layout.peak_s, (in_bytes[position] + bytes) *
                                         sources_[layout.hops[position]].in_seconds_per_byte);
    };
    size_t best_position = 0;
    double best_cost = kUnlimitedRate;
    for (size_t position = 0; position < layout.hops.size(); ++position) {
      const double cost = get_byte_cost(position) + costs_.GetPeakCost(get_peak(position));
      if (cost < best_cost) {
        best_cost = cost;
        best_position = position;
      }
    }
    layout.feed_hops[input] = static_cast<uint8_t>(best_position);
    layout.byte_cost += get_byte_cost(best_position) + (bytes * transfer_price_);
    layout.peak_s = get_peak(best_position);
    in_bytes[best_position] += bytes;
  }

  const CostModel& costs_;
  PricedChain& result_;
  double transfer_price_;
  bool has_predecessor_;
  absl::InlinedVector<Source, kStripeBlockCount> sources_;
  std::array<double, kStripeBlockCount> input_bytes_{};
  // The time that feeds from other racks need on the uplink. Hops gain nothing by lowering the
  // peak of the node links below it.
  double import_s_ = 0;
  double partial_bytes_ = 0;
  double exit_bytes_ = 0;  // What the section's last hop sends.
};

}  // namespace

ChainRequest MakeRackRequest(const StripeProblem& problem, const Holder& encoder, RowMask rows) {
  ChainRequest request{.rows = rows,
                       .end = problem.max_length(),
                       .sources = problem.ChooseSources(encoder),
                       .hop_inputs = 0};
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    if (problem.topology().rack_of(request.sources[input]) == encoder.rack) {
      request.hop_inputs |= 1U << input;
    }
  }
  return request;
}

PricedChain BuildChain(const StripeProblem& problem, const ChainRequest& request) {
  PricedChain result{.chain = {.rows = request.rows, .begin = request.begin, .end = request.end}};
  double prefix_bytes = 0;
  if (request.prefix_inputs != 0) {
    SectionBuilder prefix(problem, request, request.prefix_inputs, false, result);
    prefix.AppendHops();
    prefix_bytes = prefix.exit_bytes();
  }
  const size_t prefix_hop_count = result.chain.hops.size();
  SectionBuilder rest(problem, request, request.inputs & ~request.prefix_inputs, true, result);
  rest.AppendHops();

  const NodeId entry = result.chain.hops[prefix_hop_count].node;
  const double entry_price =
      problem.costs().GetPrice(GetNodeInLink(entry)) +
      problem.costs().GetPrice(GetUplinkIn(problem.topology().rack_of(entry)));
  result.byte_cost +=
      (prefix_bytes * entry_price) + (rest.exit_bytes() * problem.destinations().GetTypicalPrice());

  const auto get_uplink_time = [&](NodeId node, LinkKind kind) {
    return problem.costs().GetSecondsPerByte(MakeLinkId(problem.topology().rack_of(node), kind));
  };
  const double imported_bytes = problem.SumLengths(request.inputs & ~request.hop_inputs);
  result.uplink_peak_s = std::max(
      {prefix_bytes * get_uplink_time(result.chain.hops.front().node, LinkKind::kUplinkOut),
       (prefix_bytes + imported_bytes) * get_uplink_time(entry, LinkKind::kUplinkIn),
       rest.exit_bytes() * get_uplink_time(result.chain.hops.back().node, LinkKind::kUplinkOut)});
  return result;
}

Chain BuildCentralChain(const StripeProblem& problem, const Holder& encoder) {
  Hop hop{.node = encoder.node, .local_inputs = encoder.inputs};
  const InputSources sources = problem.ChooseSources(encoder);
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    if (HasBit(encoder.inputs, input)) continue;
    hop.feeds.push_back({.input = static_cast<uint8_t>(input), .source = sources[input]});
  }
  return {.rows = kAllRows, .end = problem.max_length(), .hops = {hop}};
}

}  // namespace stripeline
