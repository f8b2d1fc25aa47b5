#include "planning/repair_planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "planning/planner_test_support.h"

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
