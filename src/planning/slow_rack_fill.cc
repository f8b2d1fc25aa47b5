#include "planning/slow_rack_fill.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

// A slow rack asks for one piece of a stripe for each step by which it is emptier than the cluster.
constexpr double kMinUsageGap = 0.01;
constexpr double kUsageGapPerPiece = 0.01;
// Of the stripes that the loss of a rack hits.
constexpr double kLostPiecesPerStripe = 2.6;
// Slow uplinks, at half their rate, may be the bottleneck of a rebuild that is shorter than the
// default delay before it.
constexpr double kShortRebuildSeconds = 120;
constexpr double kRebuildLinkShare = 0.5;
// From this usage of the other racks on, space matters more than the time of a rebuild.
constexpr double kHighUsage = 0.85;
constexpr double kHighUsagePerPiece = 0.0125;
// A block whose reads would take this fraction of a slow holder's rate stays on a faster one.
constexpr double kMaxReadFraction = 1e-4;
// Compaction would pull a packed block through the slow uplink again and again, so one stays there
// only if the uplinks, or the lack of space, allow this many pieces of a stripe.
constexpr double kMinLimitForPackedBlocks = 2;

struct SlowHolder {
  size_t input = 0;
  const Holder* holder = nullptr;
  double desired_count = 0;  // Of slow pieces in the stripe.
  int fast_holder_count = 0;
};

double GetUsageGap(const Topology& topology, RackId rack) {
  const SpaceTotal& space = topology.rack_space(rack);
  return space.capacity_bytes > 0 ? topology.total_space().GetUsage() - space.GetUsage() : 0;
}

double GetDesiredPieceCount(const Topology& topology, RackId rack) {
  return std::max(GetUsageGap(topology, rack) - kMinUsageGap, 0.0) / kUsageGapPerPiece;
}

absl::InlinedVector<SlowHolder, kMaxHolderCount> ListCandidates(const StripeProblem& problem) {
  const Topology& topology = problem.topology();
  const auto is_fast = [&](const Holder* holder) { return !IsSlowRack(topology, holder->rack); };
  absl::InlinedVector<SlowHolder, kMaxHolderCount> candidates;
  for (const Holder& holder : problem.holders()) {
    if (is_fast(&holder) || !topology.CanStore(holder.node, 0)) continue;
    for (uint32_t mask = holder.inputs; mask != 0; mask &= mask - 1) {
      const size_t input = std::countr_zero(mask);
      if (!PrefersSpaceToSpeed(problem.block(input), holder.node, topology)) continue;
      candidates.push_back({.input = input,
                            .holder = &holder,
                            .desired_count = GetDesiredPieceCount(topology, holder.rack),
                            .fast_holder_count = static_cast<int>(
                                std::ranges::count_if(problem.holders_of(input), is_fast))});
    }
  }
  return candidates;
}

}  // namespace

bool PrefersSpaceToSpeed(const Block& block, NodeId node, const Topology& topology) {
  return GetUsageGap(topology, topology.rack_of(node)) > kMinUsageGap &&
         block.read_rate <= kMaxReadFraction * topology.GetReadRate(node);
}

double ComputeSlowPieceLimit(const Topology& topology) {
  double slow_rate = 0;
  double max_rack_bytes = 1;
  SpaceTotal fast_space;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    if (IsSlowRack(topology, rack)) {
      slow_rate += topology.link_rate(GetUplinkOut(rack));
      continue;
    }
    const SpaceTotal& space = topology.rack_space(rack);
    max_rack_bytes = std::max(max_rack_bytes, space.capacity_bytes);
    fast_space.capacity_bytes += space.capacity_bytes;
    fast_space.free_bytes += space.free_bytes;
  }
  const double timely_count =
      kShortRebuildSeconds * kRebuildLinkShare * slow_rate * kLostPiecesPerStripe / max_rack_bytes;
  const double needed_count = (fast_space.GetUsage() - kHighUsage) / kHighUsagePerPiece;
  return std::min<double>(kFreeScatteredPieceCount + std::max(timely_count, needed_count),
                          kStripePieceCount);
}

double ComputeSlowPieceTarget(const Topology& topology) {
  double count = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    if (IsSlowRack(topology, rack)) count = std::max(count, GetDesiredPieceCount(topology, rack));
  }
  return std::min(count, ComputeSlowPieceLimit(topology));
}

int RoundPieceCount(double piece_count, uint64_t stripe_hash) {
  return static_cast<int>(piece_count + SeededRandom(MixBits(~stripe_hash)).DrawFraction());
}

InputSources ChooseSlowHolders(const StripeProblem& problem, std::span<const NodeId> parity_nodes) {
  InputSources nodes;
  nodes.fill(kNoNode);
  if (!problem.costs().link_aware()) return nodes;
  auto candidates = ListCandidates(problem);
  if (candidates.empty()) return nodes;

  const Topology& topology = problem.topology();
  PieceOccupancy occupancy(topology);
  for (const NodeId node : parity_nodes) {
    if (node != kNoNode && IsSlowRack(topology, topology.rack_of(node))) {
      occupancy.AddPiece(node, true);
    }
  }
  // A block with one fast replica would take a scarce slot of a core rack.
  std::ranges::sort(candidates, {}, [&](const SlowHolder& candidate) {
    return std::tuple(candidate.fast_holder_count,
                      problem.costs().GetDiskUsage(candidate.holder->node),
                      problem.block(candidate.input).read_rate, candidate.input);
  });
  const double limit = ComputeSlowPieceLimit(topology);
  const int slot_count = std::min(problem.costs().max_pieces_per_rack(), kPreferredPiecesPerRack);
  for (const auto& [input, holder, desired_count, fast_holder_count] : candidates) {
    if (problem.block(input).is_packed && limit < kMinLimitForPackedBlocks) continue;
    const int max_count = RoundPieceCount(std::min(desired_count, limit), problem.HashMembers());
    if (std::cmp_greater_equal(occupancy.nodes().size(), max_count) || nodes[input] != kNoNode ||
        occupancy.HasPiece(holder->node) || occupancy.CountPieces(holder->rack) >= slot_count) {
      continue;
    }
    nodes[input] = holder->node;
    occupancy.AddPiece(holder->node, false);
  }
  return nodes;
}

}  // namespace stripeline
