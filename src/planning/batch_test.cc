#include "planning/batch.h"

#include <gtest/gtest.h>

#include "planning/bounds.h"
#include "striping/cluster_test_support.h"

namespace stripeline {
namespace {

using test_cluster::kBlockLength;
using test_cluster::kFirstSlowRack;
using test_cluster::PlaceBlocks;

constexpr double kFastCap = 50 * kBytesPerMegabit * kDefaultLinkShare;

class BatchTest : public ::testing::Test {
 protected:
  Batch Prepare(const BatchOptions& options = {}) const {
    return PrepareBatch(topology_, topology_.GetLinkCaps(), blocks_, options).value();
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

TEST_F(BatchTest, SlowOnlyStripesComeFirstAndPriceTheirUplinks) {
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 16000);
  const Batch batch = Prepare();
  EXPECT_TRUE(std::ranges::is_partitioned(batch.stripes, [](const StripeGroup& stripe) {
    return stripe.source_rack >= kFirstSlowRack;
  }));
  EXPECT_GT(batch.solution.prices[GetUplinkOut(kFirstSlowRack)],
            3 * batch.solution.prices[GetUplinkOut(0)]);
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

TEST_F(BatchTest, EmptyBatchTakesNoTime) {
  blocks_.clear();
  EXPECT_EQ(Prepare().solution.makespan_s, 0);
}

}  // namespace
}  // namespace stripeline
