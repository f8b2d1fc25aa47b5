#include "planning/planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "planning/planner_test_support.h"
#include "tests/support/random_plan.h"

namespace stripeline {
namespace {

using test_cluster::kBlockLength;
using test_cluster::kFirstSlowRack;
using test_cluster::MakeRacks;
using ::testing::HasSubstr;

using Racks = std::array<RackId, kReplicaCount>;

class PlannerTest : public PlannerFixture {
 protected:
  StripeBlocks DrawBlocks(PlacementPolicy policy, uint64_t seed) const {
    StripeBlocks blocks;
    std::ranges::copy(test_cluster::PlaceBlocks(topology_, policy, kStripeBlockCount, seed),
                      blocks.begin());
    return blocks;
  }

  // Draws a cluster with room for a stripe, prices, and blocks of awkward lengths.
  StripeBlocks DrawProblem(SeededRandom& random) {
    context_.max_pieces_per_rack = 1 + static_cast<int>(random.DrawIndex(kMaxPiecesPerRack));
    const int rack_count =
        (13 / context_.max_pieces_per_rack) + static_cast<int>(random.DrawIndex(4));
    SetTopology(BuildTopology({MakeRacks(rack_count, 6, 100, 50), MakeRacks(1, 6, 10, 5)}).value());
    for (double& price : prices_) price *= std::exp(8 * (random.DrawFraction() - 0.5));
    context_.peak_weight = std::exp(-10 * random.DrawFraction());
    StripeBlocks blocks =
        DrawBlocks(static_cast<PlacementPolicy>(random.DrawIndex(4)), random.DrawBits());
    constexpr std::array<uint32_t, 6> kLengths = {0, 1, 63, 65, 10000, kBlockLength};
    const size_t length_count = 1 + random.DrawIndex(2 * kLengths.size());
    for (Block& block : blocks) {
      block.length = kLengths[std::min(random.DrawIndex(length_count), kLengths.size() - 1)];
      if (random.DrawIndex(5) == 0) block = blocks[0];
      if (random.DrawIndex(9) == 0 && block.holders[1] != kNoNode) block.holders[0] = kNoNode;
    }
    topology_.SetNodeState(GetNode(0, random.DrawIndex(6)), {.alive = false});
    topology_.SetNodeState(GetNode(1, random.DrawIndex(6)), {.draining = true});
    topology_.SetNodeState(GetNode(2, random.DrawIndex(6)), {.free_bytes = 0});
    return blocks;
  }

  void ExpectUsesOnlyEligibleNodes(const Plan& plan) const {
    for (const Flow& flow : ListFlows(plan)) {
      EXPECT_TRUE(topology_.node_state(flow.source).alive);
      EXPECT_TRUE(topology_.node_state(flow.destination).alive);
    }
    for (const PlanOutput& output : plan.outputs) {
      EXPECT_TRUE(topology_.CanStore(output.node, output.length));
    }
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      const KeptReplica& kept = plan.kept[input];
      EXPECT_TRUE(topology_.CanStore(kept.node, kept.is_move() ? plan.inputs[input].length : 0));
    }
  }

  double GetPeakLoad(const Plan& plan) const {
    double peak = 0;
    for (NodeId node = 0; node < topology_.node_count(); ++node) {
      peak = std::max(
          {peak, GetLinkLoad(plan, GetNodeInLink(node)), GetLinkLoad(plan, GetNodeOutLink(node))});
    }
    return peak;
  }

  int64_t CountSlowKept(const Plan& plan) const {
    return std::ranges::count_if(plan.kept, [&](const KeptReplica& kept) {
      return topology_.rack_of(kept.node) >= kFirstSlowRack;
    });
  }
};

TEST_F(PlannerTest, EveryStrategyReturnsValidPlansOnEligibleNodes) {
  for (uint64_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SeededRandom random(seed);
    const StripeBlocks blocks = DrawProblem(random);
    for (const Strategy strategy : kAllStrategies) {
      SCOPED_TRACE(absl::StrCat(GetStrategyName(strategy), " seed=", seed));
      const absl::StatusOr<Plan> plan = PlanStripe(strategy, blocks, context_, seed);
      ASSERT_EQ(plan.status(), absl::OkStatus());
      ExpectValid(*plan);
      ExpectUsesOnlyEligibleNodes(*plan);
    }
  }
}

TEST_F(PlannerTest, RandomPlansAreValidAndVaried) {
  std::set<PlanShape> shapes;
  for (uint64_t seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SeededRandom random(seed);
    const StripeBlocks blocks = DrawProblem(random);
    if (context_.max_pieces_per_rack != kMaxPiecesPerRack) continue;
    const Plan plan = GenerateRandomPlan(topology_, blocks, seed).value();
    ExpectValid(plan);
    shapes.insert(GetPlanShape(plan));
  }
  EXPECT_GT(shapes.size(), 80);
}

TEST_F(PlannerTest, TwoCoreRacksSendTwoParitiesFromTheCheaperUplink) {
  const StripeBlocks blocks = MakeBlocks([](RackId input) { return Racks{0, 1, 2 + input}; });
  for (const RackId expensive_rack : {0, 1}) {
    prices_[GetUplinkOut(expensive_rack)] = 2 * prices_[GetUplinkOut(1 - expensive_rack)];
    const Plan plan = MakePlan(blocks);
    EXPECT_EQ(CountCrossings(plan), 2);
    EXPECT_EQ(GetLinkLoad(plan, GetUplinkOut(expensive_rack)), 0);
    EXPECT_EQ(GetPlanShape(plan).chain_count, 2);
    for (const PlanStep& step : plan.steps)
      EXPECT_TRUE(step.delivered_rows == 0 || !step.partials.empty());
  }
}

TEST_F(PlannerTest, SecondCoreImportsABlockOnlyInAStripeOfEqualLengths) {
  StripeBlocks blocks = MakeBlocks([](RackId input) { return Racks{0, 1, input + 2}; });
  blocks[0].holders[1] = kNoNode;
  blocks[0].length /= 2;
  EXPECT_EQ(GetPlanShape(MakePlan(blocks)).chain_count, 2);
  blocks[1].length /= 4;
  EXPECT_EQ(GetPlanShape(MakePlan(blocks)).chain_count, 1);
}

TEST_F(PlannerTest, OneCoreRackSendsThreeParities) {
  const StripeBlocks blocks = MakeBlocks([](RackId input) { return Racks{0, 0, 1 + input}; });
  for (const Strategy strategy : {Strategy::kAuto, Strategy::kEar, Strategy::kCentralPriced}) {
    EXPECT_EQ(CountCrossings(MakePlan(blocks, strategy)), 3) << GetStrategyName(strategy);
  }
}

TEST_F(PlannerTest, LoneBlocksAreFedWithoutPadding) {
  StripeBlocks blocks = MakeBlocks([](RackId input) {
    return input < 8 ? Racks{0, 0, 1 + input} : Racks{input + 1, input + 1, input + 3};
  });
  blocks[9].length = kBlockLength / 4;
  EXPECT_EQ(CountCrossings(MakePlan(blocks)), 3 + 1 + 0.25);
}

TEST_F(PlannerTest, RackWithMoreThanFourBlocksSendsAPartial) {
  const StripeBlocks blocks =
      MakeBlocks([](RackId input) { return Racks{input / 5, input / 5, 2 + input}; });
  EXPECT_EQ(CountCrossings(MakePlan(blocks)), 4 + 3);
  EXPECT_EQ(CountCrossings(MakePlan(blocks, Strategy::kCentralPriced)), 5 + 3);
}

TEST_F(PlannerTest, SingleStripeSpreadsOverParallelChains) {
  SetTopology(BuildTopology({MakeRacks(16, 8, 200, 4000)}).value());
  prices_ = ComputeIdlePrices(topology_, topology_.GetLinkCaps());
  context_.prices = prices_;
  context_.peak_weight = 1;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const StripeBlocks blocks = DrawBlocks(PlacementPolicy::kThreeRack, seed);
    EXPECT_LT(GetPeakLoad(MakePlan(blocks)), 1.7) << seed;
    EXPECT_GE(GetPeakLoad(MakePlan(blocks, Strategy::kCentralPriced)), 7) << seed;
  }
}

TEST_F(PlannerTest, IdleSlowNodeDoesNotEncodeIfThatOutlastsTheBatch) {
  // The links of a slow rack are free, but three parities need 8 s on its uplink.
  const StripeBlocks blocks =
      MakeBlocks([](RackId input) { return Racks{kFirstSlowRack, input, input}; });
  prices_[GetUplinkOut(kFirstSlowRack)] = 0;
  EXPECT_EQ(GetLinkLoad(MakePlan(blocks), GetUplinkOut(kFirstSlowRack)), 3);
  context_.makespan_s = 4;
  EXPECT_EQ(GetLinkLoad(MakePlan(blocks), GetUplinkOut(kFirstSlowRack)), 0);
}

TEST_F(PlannerTest, FeedsAreSpreadOverSlowUplinksIfOneWouldOutlastTheBatch) {
  // Eight blocks exist only in the slow racks, and one block needs 2.8 s on a slow uplink.
  const StripeBlocks blocks = MakeBlocks([](RackId input) {
    if (input >= 8) return Racks{0, 1, 2};
    return Racks{kFirstSlowRack + (input % 4), kFirstSlowRack + ((input + 1) % 4),
                 kFirstSlowRack + ((input + 2) % 4)};
  });
  prices_[GetUplinkOut(kFirstSlowRack)] /= 2;
  context_.makespan_s = 6;
  const Plan plan = MakePlan(blocks);
  for (RackId rack = kFirstSlowRack; rack < topology_.rack_count(); ++rack) {
    EXPECT_LE(GetLinkLoad(plan, GetUplinkOut(rack)), 3);
    EXPECT_LE(GetLinkLoad(plan, GetUplinkIn(rack)), 3);
  }
}

TEST_F(PlannerTest, ShortFeedKeepsItsGrantAsLongAsItsSendersLongestFlow) {
  StripeBlocks blocks = MakeBlocks([](RackId input) { return Racks{0, input + 1, input + 1}; });
  blocks[0].holders = {GetNode(12, 0), kNoNode, kNoNode};
  blocks[1] = {.length = test_cluster::kBlockLength / 4, .holders = blocks[0].holders};
  const Plan plan = MakePlan(blocks);
  EXPECT_EQ(GetLinkLoad(plan, GetUplinkOut(12)), 1.25);
  const std::vector<LinkBytes> granted = ComputeGrantedLinkBytes(plan, topology_);
  const auto uplink = std::ranges::find(granted, GetUplinkOut(12), &LinkBytes::link);
  ASSERT_NE(uplink, granted.end());
  EXPECT_EQ(uplink->bytes, 2 * test_cluster::kBlockLength);
}

TEST_F(PlannerTest, MostReadBlocksStayOnFastRacksAndSlackPaysForMoves) {
  // Five blocks have rack 0 as their only fast rack, which has room for three beside its parity.
  StripeBlocks blocks = MakeBlocks([](RackId input) {
    return input < 5 ? Racks{0, kFirstSlowRack + (input % 4), kFirstSlowRack + (input % 4)}
                     : Racks{0, input, input};
  });
  blocks[1].read_rate = blocks[4].read_rate = 1;
  const Plan plan = MakePlan(blocks);
  EXPECT_EQ(CountCrossings(plan), 3);
  EXPECT_EQ(CountSlowKept(plan), 2);
  EXPECT_EQ(topology_.rack_of(plan.kept[1].node), 0);
  EXPECT_EQ(topology_.rack_of(plan.kept[4].node), 0);

  for (RackId rack = 0; rack < kFirstSlowRack; ++rack) {
    prices_[GetUplinkOut(rack)] = prices_[GetUplinkIn(rack)] = prices_[GetNodeOutLink(0)];
  }
  for (Block& block : blocks) block.read_rate = 1000;
  EXPECT_EQ(CountSlowKept(MakePlan(blocks)), 0);
}

TEST_F(PlannerTest, KeepsTheReplicaOnTheEmptierDisk) {
  const StripeBlocks blocks = MakeBlocks([](RackId input) { return Racks{0, 1, 2 + input}; });
  const NodeId full_node = blocks[0].holders[2];
  topology_.SetNodeState(full_node, {.capacity_bytes = 100 * kGiB, .free_bytes = kGiB});
  EXPECT_NE(MakePlan(blocks).kept[0].node, full_node);
}

TEST_F(PlannerTest, MovesBlocksThatShareAllTheirNodes) {
  StripeBlocks blocks;
  blocks.fill({.length = kBlockLength, .holders = {0, 5, 10}});
  EXPECT_EQ(std::ranges::count(MakePlan(blocks).kept, true, &KeptReplica::is_move), 7);
}

TEST_F(PlannerTest, FillsTheSmallestPossibleCluster) {
  SetTopology(BuildTopology({MakeRacks(2, 4, 100, 50), MakeRacks(2, 3, 100, 50)}).value());
  for (uint64_t seed = 0; seed < 400; ++seed) {
    MakePlan(DrawBlocks(static_cast<PlacementPolicy>(seed % 4), seed));
  }
}

TEST_F(PlannerTest, FindsTheOnlyRacksWithSpaceInALargeCluster) {
  SetTopology(BuildTopology({test_cluster::MakeRacks(200, 2, 1000, 50)}).value());
  const std::array<RackId, kStripeParityCount> racks_with_space = {50, 101, 152, 199};
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    if (std::ranges::count(racks_with_space, topology_.rack_of(node)) > 0) continue;
    topology_.SetNodeState(node, {.capacity_bytes = kGiB, .free_bytes = 0});
  }
  const Plan plan =
      MakePlan(MakeBlocks([](RackId input) { return Racks{input, input + 10, input + 20}; }));
  for (const PlanOutput& output : plan.outputs) {
    EXPECT_THAT(racks_with_space, ::testing::Contains(topology_.rack_of(output.node)));
  }
}

TEST_F(PlannerTest, RejectsUnknownNodesAndMissingPrices) {
  StripeBlocks blocks = DrawBlocks(PlacementPolicy::kThreeRack, 1);
  blocks[2].holders[1] = 100;
  EXPECT_THAT(PlanStripe(Strategy::kAuto, blocks, context_, 1).status().ToString(),
              HasSubstr("unknown node: node=100"));
  context_.prices = context_.prices.first(7);
  EXPECT_THAT(PlanStripe(Strategy::kAuto, blocks, context_, 1).status().ToString(),
              HasSubstr("price_count=7"));
}

TEST_F(PlannerTest, SaysWhyAStripeCannotBePlanned) {
  const StripeBlocks blocks = MakeBlocks([](RackId input) { return Racks{0, 1, 2 + input}; });
  for (NodeId node = GetNode(3, 0); node < topology_.node_count(); ++node) {
    topology_.SetNodeState(node, {.free_bytes = kBlockLength - 1});
  }
  absl::Status status = PlanStripe(Strategy::kAuto, blocks, context_, 1).status();
  EXPECT_TRUE(absl::IsResourceExhausted(status));
  EXPECT_THAT(status.ToString(), HasSubstr("racks_with_free_space=3"));

  for (const NodeId holder : blocks[7].holders) topology_.SetNodeState(holder, {.alive = false});
  status = PlanStripe(Strategy::kAuto, blocks, context_, 1).status();
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(status.ToString(), HasSubstr("piece_index=7"));
}

}  // namespace
}  // namespace stripeline
