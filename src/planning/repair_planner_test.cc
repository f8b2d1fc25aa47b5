#include "planning/repair_planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "planning/planner_test_support.h"
#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

using test_cluster::kBlockLength;
using test_cluster::kFirstSlowRack;

class RepairPlannerTest : public PlannerFixture {
 protected:
  RepairPlannerTest() {
    prices_ = ComputeIdlePrices(topology_, topology_.GetLinkCaps());
    context_ = {.topology = &topology_, .prices = prices_};
    // Three data pieces and one parity in each of the racks 0 to 2, and two pieces in slow racks.
    for (RackId piece = 0; piece < pieces_.size(); ++piece) {
      const NodeId node = piece < 9 ? GetNode(piece / 3, piece % 3) : GetNode(piece % 10, 4);
      pieces_[piece] = {.length = kBlockLength, .node = node};
    }
    pieces_[9].node = GetNode(kFirstSlowRack, 0);
    pieces_[13].node = GetNode(kFirstSlowRack + 1, 0);
  }

  absl::StatusOr<Plan> Repair(const std::vector<uint8_t>& targets, uint64_t seed = 1) const {
    return PlanPieceRepair(pieces_, targets, {}, context_, seed);
  }

  // The parities are in the first four racks.
  void SetLayout(const std::vector<size_t>& piece_counts) {
    size_t data_index = 0;
    for (RackId rack = 0; rack < piece_counts.size(); ++rack) {
      for (size_t position = 0; position < piece_counts[rack]; ++position) {
        const bool is_parity = position == 0 && rack < kStripeParityCount;
        pieces_[is_parity ? kStripeBlockCount + rack : data_index++].node = GetNode(rack, position);
      }
    }
  }

  StripeLayout ApplyPlan(const Plan& plan) {
    ExpectValid(plan);
    for (const PlanOutput& output : plan.outputs) pieces_[output.piece_index].node = output.node;
    std::vector<NodeId> nodes;
    for (const StripePiece& piece : pieces_) nodes.push_back(piece.node);
    EXPECT_EQ(ValidateStripePlacement(nodes, topology_, kPreferredPiecesPerRack), absl::OkStatus());
    return StripeLayout(topology_, nodes);
  }

  std::vector<uint8_t> KillRack(RackId rack) {
    for (const NodeId node : topology_.nodes_in_rack(rack)) {
      topology_.SetNodeState(node, {.alive = false});
    }
    std::vector<uint8_t> targets;
    for (size_t index = 0; index < pieces_.size(); ++index) {
      if (topology_.rack_of(pieces_[index].node) == rack) targets.push_back(index);
    }
    return targets;
  }

  StripePieces pieces_;
};

TEST_F(RepairPlannerTest, AnyLostPiecesGetAValidPlanAndPlacement) {
  pieces_[2].length = 0;
  pieces_[4].length = 65;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::vector<uint8_t> targets(pieces_.size());
    std::iota(targets.begin(), targets.end(), 0);
    SeededRandom(seed).Shuffle(targets);
    targets.resize(1 + (seed % kStripeParityCount));
    const Plan plan = Repair(targets, seed).value();
    ExpectValid(plan);
    std::vector<NodeId> nodes;
    for (const StripePiece& piece : pieces_) nodes.push_back(piece.node);
    for (const PlanOutput& output : plan.outputs) nodes[output.piece_index] = output.node;
    EXPECT_EQ(ValidateStripePlacement(nodes, topology_, kMaxPiecesPerRack), absl::OkStatus());
  }
}

TEST_F(RepairPlannerTest, OneRowFoldsInsideRacksAndAvoidsSlowOnes) {
  const Plan plan = Repair({0}).value();
  EXPECT_LE(CountCrossings(plan), 3);
  EXPECT_EQ(GetLinkLoad(plan, GetUplinkOut(kFirstSlowRack)), 0);
}

TEST_F(RepairPlannerTest, RepeatedLossesOfNodesCostThreeCrossingsAndKeepTheLayout) {
  for (const std::vector<size_t>& layout :
       {std::vector<size_t>{3, 3, 3, 3, 2}, {3, 3, 3, 3, 1, 1}, {3, 3, 3, 2, 2, 1}}) {
    SetLayout(layout);
    SeededRandom random(layout.size());
    for (uint64_t seed = 0; seed < 200; ++seed) {
      const Plan plan =
          Repair({static_cast<uint8_t>(random.DrawIndex(kStripePieceCount))}, seed).value();
      ASSERT_EQ(CountCrossings(plan), 3) << FormatPlan(plan, topology_);
      ASSERT_LE(ApplyPlan(plan).CountScatteredPieces(), kFreeScatteredPieceCount);
    }
  }
}

TEST_F(RepairPlannerTest, LostRackIsDecodedOnceAndKeepsTheLayout) {
  for (const auto& [rack, crossing_count] : {std::pair<RackId, int>(4, 7), {0, 10}}) {
    SetTopology(test_cluster::MakeUnevenTopology());
    SetLayout({3, 3, 3, 3, 2});
    const Plan plan = Repair(KillRack(rack)).value();
    EXPECT_EQ(CountCrossings(plan), crossing_count) << FormatPlan(plan, topology_);
    EXPECT_LE(ApplyPlan(plan).CountScatteredPieces(), kFreeScatteredPieceCount);
  }
}

TEST_F(RepairPlannerTest, PieceMovesToTheRackOfTwoWithoutTheBusyUplink) {
  SetLayout({3, 3, 3, 3, 2});
  prices_[GetUplinkIn(0)] *= 2;
  prices_[GetUplinkOut(0)] *= 2;
  const Plan plan = Repair({0}).value();
  EXPECT_EQ(topology_.rack_of(plan.outputs[0].node), 4);
  EXPECT_EQ(GetLinkLoad(plan, GetUplinkOut(0)), 0);
}

TEST_F(RepairPlannerTest, ScatteredStripeIsReadFromItsFullestRacks) {
  SetLayout({1, 2, 1, 2, 1, 1, 3, 1, 1, 1});
  const Plan plan = Repair({kStripeBlockCount}).value();
  EXPECT_EQ(CountCrossings(plan), 5) << FormatPlan(plan, topology_);
}

TEST_F(RepairPlannerTest, RejectsBadTargetsAndTooFewPieces) {
  for (const std::vector<uint8_t>& targets :
       {std::vector<uint8_t>{}, {14}, {3, 3}, {0, 1, 2, 3, 4}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(Repair(targets).status()));
  }
  topology_.SetNodeState(pieces_[5].node, {.alive = false});
  EXPECT_THAT(Repair({0, 1, 2, 3}).status().ToString(), ::testing::HasSubstr("live_pieces=9"));
}

TEST_F(RepairPlannerTest, CopyReadsTheCheapestLiveHolder) {
  const Block block{.length = 10, .holders = {GetNode(kFirstSlowRack, 0), 5, 0}};
  const auto get_source = [&] {
    return PlanCopy(block, std::array{1U}, context_).value().steps[0].node;
  };
  EXPECT_EQ(get_source(), 0);
  topology_.SetNodeState(0, {.alive = false});
  EXPECT_EQ(get_source(), 5);
  EXPECT_TRUE(absl::IsInvalidArgument(PlanCopy(block, std::array{5U}, context_).status()));
}

}  // namespace
}  // namespace stripeline
