#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>
#include <vector>

#include "planning/piece_placer.h"
#include "planning/stripe_problem.h"

namespace stripeline {
namespace random_plan {

inline constexpr size_t kMaxRangeCount = 3;
inline constexpr double kMoveProbability = 0.1;

inline std::vector<Hop> DrawHops(StripeProblem& problem) {
  SeededRandom& random = problem.random();
  std::array<uint8_t, kStripeBlockCount> inputs{};
  std::iota(inputs.begin(), inputs.end(), 0);
  random.Shuffle(inputs);
  const double feed_probability = random.DrawFraction();
  std::vector<Hop> hops;
  for (const uint8_t input : inputs) {
    const auto holders = problem.holders_of(input);
    const NodeId source = holders[random.DrawIndex(holders.size())]->node;
    if (!hops.empty() && random.DrawFraction() < feed_probability) {
      Hop& receiver = hops[random.DrawIndex(hops.size())];
      if (receiver.node != source) {
        receiver.feeds.push_back({.input = input, .source = source});
        continue;
      }
    }
    const auto existing = std::ranges::find(hops, source, &Hop::node);
    Hop& hop = existing != hops.end() ? *existing : hops.emplace_back(Hop{.node = source});
    hop.local_inputs |= 1U << input;
  }
  random.Shuffle(hops);
  return hops;
}

inline void DrawChainsForRows(StripeProblem& problem, RowMask rows, std::vector<Chain>& chains) {
  const uint64_t length = problem.max_length();
  uint64_t begin = 0;
  for (size_t count = 1 + problem.random().DrawIndex(kMaxRangeCount); count > 0; --count) {
    const uint64_t end =
        count == 1 || length == 0 ? length : begin + 1 + problem.random().DrawIndex(length - begin);
    chains.push_back({.rows = rows, .begin = begin, .end = end, .hops = DrawHops(problem)});
    if (end == length) return;
    begin = end;
  }
}

inline void DrawMoves(StripeProblem& problem, Plan& plan) {
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    if (problem.random().DrawFraction() >= kMoveProbability) continue;
    PieceOccupancy others(problem.topology());
    for (const PlanOutput& output : plan.outputs) others.AddPiece(output.node, true);
    for (size_t other = 0; other < kStripeBlockCount; ++other) {
      if (other != input) others.AddPiece(plan.kept[other].node, false);
    }
    const NodeId node =
        problem.destinations().Choose(problem.length(input), false, others, [&](NodeId candidate) {
          return std::ranges::count(problem.block(input).holders, candidate) == 0;
        });
    if (node == kNoNode) continue;
    plan.kept[input] = {.node = node, .move_source = problem.holders_of(input).front()->node};
  }
}

}  // namespace random_plan

// Returns a valid kEncode plan for `blocks` drawn from the whole plan format: row subsets, byte
// ranges with unaligned boundaries, any hop order, feeds and moves. For property tests of code that
// consumes plans. Returns the errors of PlanStripe().
inline absl::StatusOr<Plan> GenerateRandomPlan(const Topology& topology, const StripeBlocks& blocks,
                                               uint64_t seed) {
  const PlanningContext context{.topology = &topology};
  StripeProblem problem(blocks, context, false, seed);
  RETURN_IF_ERROR(problem.CheckReadable());
  std::array<RowMask, kStripeParityCount> row_sets{};
  const size_t set_count = 1 + problem.random().DrawIndex(kStripeParityCount);
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    row_sets[problem.random().DrawIndex(set_count)] |= 1U << row;
  }
  std::vector<Chain> chains;
  for (const RowMask rows : row_sets) {
    if (rows != 0) random_plan::DrawChainsForRows(problem, rows, chains);
  }
  ASSIGN_OR_RETURN(Plan plan, PlacePieces(problem, chains));
  random_plan::DrawMoves(problem, plan);
  return plan;
}

}  // namespace stripeline
