#include "planning/piece_matcher.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "striping/cluster_test_support.h"

namespace stripeline {
namespace {

constexpr int64_t kCrowdingCost = 3;
constexpr int64_t kInfeasibleCost = 1'000'000;

int64_t ComputeCost(const std::vector<PieceOption>& choices, int rack_limit) {
  int64_t cost = 0;
  for (size_t piece = 0; piece < choices.size(); ++piece) {
    const PieceOption& choice = choices[piece];
    cost += choice.cost;
    if (choice.rack == kNoRack) continue;
    const std::span earlier = std::span(choices).first(piece);
    const int64_t rack_count = std::ranges::count(earlier, choice.rack, &PieceOption::rack);
    const auto is_excluded_by = [&](const PieceOption& other) {
      return choice.is_exclusive && other.is_exclusive && other.rack == choice.rack;
    };
    if (rack_count >= rack_limit || std::ranges::any_of(earlier, is_excluded_by) ||
        (choice.node != kNoNode &&
         std::ranges::count(earlier, choice.node, &PieceOption::node) > 0)) {
      return kInfeasibleCost;
    }
    if (rack_count >= kPreferredPiecesPerRack) cost += kCrowdingCost;
  }
  return cost;
}

int64_t SearchExhaustively(const std::vector<PieceMatcher::Options>& pieces,
                           std::vector<PieceOption>& choices, int rack_limit) {
  const int64_t cost = ComputeCost(choices, rack_limit);
  if (choices.size() == pieces.size() || cost == kInfeasibleCost) return cost;
  int64_t best_cost = kInfeasibleCost;
  for (const PieceOption& option : pieces[choices.size()]) {
    choices.push_back(option);
    best_cost = std::min(best_cost, SearchExhaustively(pieces, choices, rack_limit));
    choices.pop_back();
  }
  return best_cost;
}

TEST(PieceMatcherTest, MatchesExhaustiveSearch) {
  const Topology topology = BuildTopology({test_cluster::MakeRacks(3, 4, 1, 1)}).value();
  const PieceOccupancy fixed(topology);
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SeededRandom random(seed);
    const auto draw_cost = [&] { return static_cast<int64_t>(random.DrawIndex(1 + (seed % 20))); };
    const int rack_limit = seed % 3 == 0 ? kMaxPiecesPerRack : 2;
    PieceMatcher matcher(fixed, rack_limit, kCrowdingCost);
    std::vector<PieceMatcher::Options> pieces(7);
    for (PieceMatcher::Options& options : pieces) {
      options.push_back({.cost = 10 + draw_cost()});
      for (size_t count = 0; count < 3; ++count) {
        const auto node = static_cast<NodeId>(random.DrawIndex(topology.node_count()));
        const size_t kind = random.DrawIndex(6);
        options.push_back({.node = kind < 3 ? kNoNode : node,
                           .rack = topology.rack_of(node),
                           .cost = draw_cost(),
                           .is_exclusive = kind < 2});
      }
      matcher.AddPiece(options);
    }
    std::vector<PieceOption> choices;
    const int64_t expected_cost = SearchExhaustively(pieces, choices, rack_limit);
    for (size_t piece = 0; piece < pieces.size(); ++piece)
      choices.push_back(matcher.GetChoice(piece));
    ASSERT_EQ(ComputeCost(choices, rack_limit), expected_cost) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace stripeline
