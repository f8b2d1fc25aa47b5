#include "planning/batch.h"

#include <gtest/gtest.h>

#include "planning/bounds.h"
#include "planning/plan_flows.h"
#include "planning/planner.h"
#include "planning/stripe_layout.h"
#include "striping/cluster_test_support.h"

namespace stripeline {
namespace {

using test_cluster::kBlockLength;
using test_cluster::kFirstSlowRack;
using test_cluster::MakeRacks;
using test_cluster::PlaceBlocks;

constexpr double kFastCap = 50 * kBytesPerMegabit * kDefaultLinkShare;

class BatchTest : public ::testing::Test {
 protected:
  Batch Prepare(const BatchOptions& options = {}) const {
    return PrepareBatch(topology_, topology_.GetLinkCaps(), blocks_, options).value();
  }

  std::vector<Plan> PlanStripes(const Batch& batch) const {
    const PlanningContext context{.topology = &topology_,
                                  .prices = batch.solution.prices,
                                  .peak_weight = batch.solution.peak_weight,
                                  .keeps_rack_margin = batch.keeps_rack_margin};
    std::vector<Plan> plans;
    plans.reserve(batch.stripes.size());
    for (const StripeGroup& stripe : batch.stripes) {
      plans.push_back(
          PlanStripe(Strategy::kAuto, GatherBlocks(stripe, blocks_), context, plans.size())
              .value());
    }
    return plans;
  }

  StripeLayout GetLayout(const Plan& plan) const {
    StripeLayout layout(topology_);
    for (const KeptReplica& kept : plan.kept) layout.AddPiece(topology_.rack_of(kept.node));
    for (const PlanOutput& output : plan.outputs) layout.AddPiece(topology_.rack_of(output.node));
    return layout;
  }

  Topology topology_ = test_cluster::MakeUnevenTopology();
  std::vector<Block> blocks_ = PlaceBlocks(topology_, PlacementPolicy::kThreeRack, 8000);
};

TEST_F(BatchTest, BoundsMatchTheirDefinitions) {
  // Ten blocks that are all on node 0 and in two other racks.
  blocks_.assign(kStripeBlockCount, {.length = kBlockLength, .holders = {0, 5, 10}});
  const double cap_sum = 16.4 * kFastCap;
  EXPECT_DOUBLE_EQ(ComputeLocalityUplinkBound(topology_, blocks_), 2 * kBlockLength / cap_sum);

  // The last is in two slow racks only.
  blocks_[9].holders = {80, 81, 85};
  const std::array stripes = {StripeGroup{.blocks = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}};
  EXPECT_DOUBLE_EQ(ComputeLocalityUplinkBound(topology_, blocks_),
                   0.3 * kBlockLength / (0.4 * kFastCap));
  EXPECT_DOUBLE_EQ(ComputeFixedStripeUplinkBound(topology_, blocks_, stripes),
                   4 * kBlockLength / cap_sum);
  EXPECT_DOUBLE_EQ(ComputeNodeLinkBound(topology_, blocks_, stripes),
                   kBlockLength / (20 * kFastCap));
}

TEST_F(BatchTest, ThreeRackAssignmentIsNearTheBound) {
  const double ratio =
      Prepare().solution.makespan_s / ComputeLocalityUplinkBound(topology_, blocks_);
  EXPECT_GE(ratio, 1);
  EXPECT_LT(ratio, 1.1);
}

TEST_F(BatchTest, StripesLieInFewRacksAndKeepAMarginAtTwoCrossings) {
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kThreeRack, 30000);
  const Batch batch = Prepare();
  ASSERT_TRUE(batch.keeps_rack_margin);
  double scattered_count = 0;
  double cross_rack_bytes = 0;
  for (const Plan& plan : PlanStripes(batch)) {
    const StripeLayout layout = GetLayout(plan);
    ASSERT_LE(layout.GetMaxPieceCount(), kPreferredPiecesPerRack);
    scattered_count += layout.CountScatteredPieces();
    cross_rack_bytes += static_cast<double>(ComputeCrossRackBytes(plan, topology_));
  }
  const auto stripe_count = static_cast<double>(batch.stripes.size());
  EXPECT_LT(scattered_count / stripe_count, 1.3);
  EXPECT_LT(cross_rack_bytes / kBlockLength / stripe_count, 2.1);
}

TEST_F(BatchTest, SparseBatchKeepsAMarginAtTheCrossingsOfOneWithout) {
  blocks_.resize(2000);
  const auto count_crowded = [&](const std::vector<Plan>& plans) {
    return std::ranges::count_if(plans, [&](const Plan& plan) {
      return GetLayout(plan).GetMaxPieceCount() > kPreferredPiecesPerRack;
    });
  };
  const auto sum_cross_rack_bytes = [&](const std::vector<Plan>& plans) {
    double bytes = 0;
    for (const Plan& plan : plans)
      bytes += static_cast<double>(ComputeCrossRackBytes(plan, topology_));
    return bytes;
  };
  const std::vector<Plan> denser = PlanStripes(Prepare({.keeps_rack_margin = false}));
  const std::vector<Plan> chosen = PlanStripes(Prepare());
  EXPECT_GT(count_crowded(denser), 10);
  EXPECT_EQ(count_crowded(chosen), 0);
  EXPECT_LT(sum_cross_rack_bytes(chosen), 1.01 * sum_cross_rack_bytes(denser));
}

TEST_F(BatchTest, MetadataGroupsShareTheLinksAtNoCost) {
  const double makespan_s = Prepare().solution.makespan_s;
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kThreeRack, 4 * blocks_.size());
  for (size_t index = 0; index < blocks_.size(); ++index) blocks_[index].group = index % 4;
  const Batch batch = Prepare();
  EXPECT_LT(batch.solution.makespan_s, 4 * 1.03 * makespan_s);
  for (const StripeGroup& stripe : batch.stripes) {
    for (const BlockIndex index : stripe.blocks) ASSERT_EQ(index % 4, stripe.blocks[0] % 4);
  }
}

TEST_F(BatchTest, EachSmallMetadataGroupLeavesFewerThanTenBlocks) {
  blocks_.resize(75);
  for (size_t index = 0; index < blocks_.size(); ++index) blocks_[index].group = index % 3;
  const Batch batch = Prepare();
  EXPECT_EQ(batch.stripes.size(), 6);
  EXPECT_EQ(batch.skipped.size(), 15);
}

TEST_F(BatchTest, EachMetadataGroupRecombinesItsOwnBlocks) {
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 16000);
  for (size_t index = 0; index < blocks_.size() / 2; ++index) blocks_[index].group = 1;
  const Batch batch = Prepare();
  EXPECT_EQ(batch.stripes.size(), 1600);
  for (const StripeGroup& stripe : batch.stripes) {
    for (const BlockIndex index : stripe.blocks) {
      ASSERT_EQ(blocks_[index].group, blocks_[stripe.blocks[0]].group);
    }
  }
}

TEST_F(BatchTest, MarginIsNotBoughtWithSlowReplicasOrCrossings) {
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 8000);
  EXPECT_FALSE(Prepare().keeps_rack_margin);
}

TEST_F(BatchTest, DictatedStripesLieInFewRacks) {
  const Batch batch = Prepare({.striping = {.policy = StripePolicy::kRandom}});
  size_t rack_count = 0;
  for (const Plan& plan : PlanStripes(batch)) rack_count += GetLayout(plan).racks().size();
  EXPECT_LT(rack_count, 7 * batch.stripes.size());
}

TEST_F(BatchTest, SlowOnlyStripesComeFirstAndPriceTheirUplinks) {
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 16000);
  const Batch batch = Prepare();
  EXPECT_TRUE(std::ranges::is_partitioned(batch.stripes, [](const StripeGroup& stripe) {
    return stripe.source_rack >= kFirstSlowRack;
  }));
  EXPECT_GT(batch.solution.prices[GetUplinkOut(kFirstSlowRack)],
            2.5 * batch.solution.prices[GetUplinkOut(0)]);
  EXPECT_LT(batch.solution.makespan_s, 1.1 * ComputeLocalityUplinkBound(topology_, blocks_));
}

TEST_F(BatchTest, AutoIsFasterThanEveryBaseline) {
  blocks_.resize(2000);
  for (const StripePolicy policy : {StripePolicy::kLocality, StripePolicy::kRandom}) {
    const double auto_s = Prepare({.striping = {.policy = policy}}).solution.makespan_s;
    for (const Strategy strategy : kAllStrategies) {
      const Batch batch = Prepare({.strategy = strategy, .striping = {.policy = policy}});
      EXPECT_LT(auto_s, 1.03 * batch.solution.makespan_s) << GetStrategyName(strategy);
    }
  }
}

TEST_F(BatchTest, SlowRacksFillTheirSlotsWithReplicasAndReceiveFewPieces) {
  topology_ = BuildTopology({MakeRacks(5, 6, 1500, 400), MakeRacks(3, 3, 300, 30)}).value();
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kAnyNode, 4000);
  const Batch batch = Prepare({.striping = {.max_pieces_per_rack = 2}});
  EXPECT_LT(batch.solution.makespan_s, 1.5 * ComputeLocalityUplinkBound(topology_, blocks_));
  std::vector<int> stripe_counts(blocks_.size());
  for (const StripeGroup& stripe : batch.stripes) {
    for (const BlockIndex index : stripe.blocks) ++stripe_counts[index];
  }
  EXPECT_EQ(stripe_counts, std::vector(blocks_.size(), 1));
}

TEST_F(BatchTest, BlocksOfTwoSlowRacksAreSpreadOverEnoughStripesToAvoidMoves) {
  constexpr RackId kFastRackCount = 6;
  topology_ =
      BuildTopology({MakeRacks(kFastRackCount, 8, 1000, 50), MakeRacks(2, 8, 100, 2)}).value();
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 16000);
  // Seven such blocks fit a stripe: 3/7 transfers each, against 6/10 with moves and the bound's
  // 0.3.
  EXPECT_LT(Prepare().solution.makespan_s, 1.6 * ComputeLocalityUplinkBound(topology_, blocks_));
}

TEST_F(BatchTest, ReadsEachBlockOnceOnlyWhereDisksAreScarce) {
  const auto compute_read_ratio = [&](double disk_rate) {
    for (NodeId node = 0; node < topology_.node_count(); ++node) {
      topology_.SetNodeDisks(node, {.rate = disk_rate});
    }
    uint64_t read_bytes = 0;
    for (const Plan& plan : PlanStripes(Prepare())) read_bytes += ComputeDiskReadBytes(plan);
    return static_cast<double>(read_bytes) / static_cast<double>(blocks_.size() * kBlockLength);
  };
  EXPECT_LT(compute_read_ratio(kFastCap / 1000), 1.5);
  EXPECT_GT(compute_read_ratio(kFastCap * 1000), 2.7);
}

TEST_F(BatchTest, EmptierNodesKeepMoreReplicasAndStoreMoreParities) {
  const auto is_emptier = [](NodeId node) { return node % 2 == 0; };
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    topology_.SetNodeState(
        node, {.capacity_bytes = 10 * kGiB, .free_bytes = (is_emptier(node) ? 8 : 2) * kGiB});
  }
  const Batch batch = Prepare();
  size_t kept_count = 0;
  size_t parity_count = 0;
  for (const Plan& plan : PlanStripes(batch)) {
    kept_count += std::ranges::count_if(plan.kept, is_emptier, &KeptReplica::node);
    parity_count += std::ranges::count_if(plan.outputs, is_emptier, &PlanOutput::node);
  }
  EXPECT_GT(2 * kept_count, 11 * batch.stripes.size());
  // A parity shares its rack of five nodes with two kept replicas, which choose first.
  EXPECT_GT(10 * parity_count, 28 * batch.stripes.size());
  EXPECT_LT(batch.solution.makespan_s, 1.1 * ComputeLocalityUplinkBound(topology_, blocks_));
}

TEST_F(BatchTest, EmptyBatchTakesNoTime) {
  blocks_.clear();
  EXPECT_EQ(Prepare().solution.makespan_s, 0);
}

}  // namespace
}  // namespace stripeline
