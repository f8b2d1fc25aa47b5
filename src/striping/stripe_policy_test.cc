#include "striping/stripe_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "striping/cluster_test_support.h"

namespace stripeline {
namespace {

using test_cluster::kFirstSlowRack;
using test_cluster::PlaceBlocks;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;

class StripePolicyTest : public ::testing::Test {
 protected:
  absl::StatusOr<Striping> Build(const StripingOptions& options = {}) const {
    return BuildStripes(topology_, topology_.GetLinkCaps(), blocks_, options);
  }

  bool HoldsAll(RackId rack, const StripeGroup& stripe) const {
    return std::ranges::all_of(stripe.blocks, [&](BlockIndex index) {
      return std::ranges::any_of(blocks_[index].holders,
                                 [&](NodeId node) { return topology_.rack_of(node) == rack; });
    });
  }

  void DrawLengths() {
    SeededRandom random(7);
    for (Block& block : blocks_) {
      block.length = static_cast<uint32_t>(std::exp2(14 + (7 * random.DrawFraction())));
    }
  }

  void ExpectPartition(const StripingOptions& options) const {
    const Striping striping = Build(options).value();
    std::vector<int> use_counts(blocks_.size());
    for (const StripeGroup& stripe : striping.stripes) {
      for (const BlockIndex index : stripe.blocks) ++use_counts[index];
      for (const RackId core : {stripe.source_rack, stripe.alternate_rack}) {
        EXPECT_TRUE(core == kNoRack || HoldsAll(core, stripe));
      }
    }
    for (const SkippedBlock& skipped : striping.skipped) ++use_counts[skipped.block];
    EXPECT_THAT(use_counts, Each(1));
    EXPECT_EQ(std::ranges::count(striping.skipped, SkipReason::kRemainder, &SkippedBlock::reason),
              blocks_.size() % kStripeBlockCount);
  }

  Topology topology_ = test_cluster::MakeUnevenTopology();
  std::vector<Block> blocks_ = PlaceBlocks(topology_, PlacementPolicy::kThreeRack, 16000);
};

TEST_F(StripePolicyTest, EveryBlockIsInOneStripeOrSkipped) {
  for (const auto placement : {PlacementPolicy::kThreeRack, PlacementPolicy::kTwoRack,
                               PlacementPolicy::kCopyset, PlacementPolicy::kAnyNode}) {
    for (const size_t block_count : {0, 9, 10, 57, 3001}) {
      blocks_ = PlaceBlocks(topology_, placement, block_count);
      ExpectPartition({});
      DrawLengths();
      for (const auto policy :
           {StripePolicy::kLocality, StripePolicy::kSequential, StripePolicy::kRandom}) {
        ExpectPartition({.policy = policy});
      }
    }
  }
}

TEST_F(StripePolicyTest, LocalityFindsTwoCoresAndBalancesUplinks) {
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kThreeRack, 32000);
  const Striping striping = Build().value();
  EXPECT_LT(std::ranges::count(striping.stripes, kNoRack, &StripeGroup::alternate_rack),
            striping.stripes.size() / 20);
  for (RackId rack = 0; rack < topology_.rack_count(); ++rack) {
    const double expected_count = 3200 * (rack < kFirstSlowRack ? 10 : 1) / 164.0;
    EXPECT_NEAR(std::ranges::count(striping.stripes, rack, &StripeGroup::source_rack),
                expected_count, 1.5);
  }
}

TEST_F(StripePolicyTest, SparseBatchTakesSecondCoresFromEveryHolder) {
  // Eleven blocks for each pair of racks. Source racks alone give 75% of the stripes two cores.
  blocks_.resize(2048);
  ExpectPartition({});
  const std::vector<StripeGroup> stripes = Build().value().stripes;
  EXPECT_LT(std::ranges::count(stripes, kNoRack, &StripeGroup::alternate_rack), stripes.size() / 7);
}

TEST_F(StripePolicyTest, SlowRackWithTooFewBlocksForTwoCoresIsRarelyASource) {
  blocks_.resize(8000);
  // By their uplinks the slow racks would get 20 stripes. About 28 blocks exist only there.
  const auto slow_stripe_count = std::ranges::count_if(
      Build().value().stripes,
      [](const StripeGroup& stripe) { return stripe.source_rack >= kFirstSlowRack; });
  EXPECT_LE(slow_stripe_count, 5);
}

TEST_F(StripePolicyTest, ScarceUplinksSendOnlyBlocksThatHaveNoOtherWayOut) {
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 16000);
  const auto slow_only_count = std::ranges::count_if(blocks_, [&](const Block& block) {
    return topology_.rack_of(std::ranges::min(block.holders)) >= kFirstSlowRack;
  });
  const auto count_slow_stripes = [&](const StripingOptions& options) {
    return std::ranges::count_if(Build(options).value().stripes, [](const StripeGroup& stripe) {
      return stripe.source_rack >= kFirstSlowRack;
    });
  };
  EXPECT_NEAR(count_slow_stripes({.recombines = false}), slow_only_count / 10.0, 1);
  // For recombination, each slow rack may complete its last stripe with other blocks.
  const auto slow_rack_count = static_cast<double>(topology_.rack_count() - kFirstSlowRack);
  EXPECT_GE(count_slow_stripes({}), slow_only_count / 10);
  EXPECT_LT(count_slow_stripes({}), (slow_only_count / 10.0) + slow_rack_count);
}

TEST_F(StripePolicyTest, ScarceNodeLinksGetStripesOnFewNodes) {
  const auto count_nodes = [&](RackId rack, const StripeGroup& stripe) {
    std::set<NodeId> nodes;
    for (const BlockIndex index : stripe.blocks) {
      for (const NodeId node : blocks_[index].holders) {
        if (topology_.rack_of(node) == rack) nodes.insert(node);
      }
    }
    return static_cast<double>(nodes.size());
  };
  // Ten random blocks lie on 4.5 of a rack's five nodes.
  const auto get_mean_node_count = [&](RackId StripeGroup::* core, RackId rack) {
    double node_count = 0;
    const std::vector<StripeGroup> stripes = Build().value().stripes;
    for (const StripeGroup& stripe : stripes) {
      if (stripe.*core == rack) node_count += count_nodes(rack, stripe);
    }
    return node_count / static_cast<double>(std::ranges::count(stripes, rack, core));
  };
  EXPECT_LT(get_mean_node_count(&StripeGroup::alternate_rack, kFirstSlowRack), 2.5);
  topology_ = BuildTopology({test_cluster::MakeRacks(20, 5, 10, 50)}).value();
  EXPECT_LT(get_mean_node_count(&StripeGroup::source_rack, 0), 1.5);
  // The nodes together are ten times as fast as the uplink, but each has a quarter of its rate.
  topology_ = BuildTopology({test_cluster::MakeRacks(8, 40, 10, 40)}).value();
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 16000);
  EXPECT_LT(get_mean_node_count(&StripeGroup::source_rack, 0), 7);
}

TEST_F(StripePolicyTest, NodeBoundClusterGetsNoSecondCoreRacks) {
  topology_ =
      BuildTopology({test_cluster::MakeRacks(16, 5, 10, 50), test_cluster::MakeRacks(4, 5, 10, 5)})
          .value();
  EXPECT_THAT(Build().value().stripes, Each(Field(&StripeGroup::alternate_rack, kNoRack)));
}

TEST_F(StripePolicyTest, LocalityGroupsSimilarSizes) {
  DrawLengths();
  double data_bytes = 0;
  double parity_bytes = 0;
  const Striping striping = Build().value();
  for (const StripeGroup& stripe : striping.stripes) {
    uint32_t max_length = 0;
    for (const BlockIndex index : stripe.blocks) {
      data_bytes += blocks_[index].length;
      max_length = std::max(max_length, blocks_[index].length);
    }
    parity_bytes += 4.0 * max_length;
  }
  EXPECT_LT(parity_bytes / data_bytes, 0.45);
}

TEST_F(StripePolicyTest, ReportsWhyBlocksAreSkipped) {
  blocks_.assign(10, {.length = 1, .holders = {0, 5, 10}});
  blocks_[3].length = 100;
  const Striping unprofitable = Build({.policy = StripePolicy::kSequential}).value();
  EXPECT_EQ(unprofitable.skipped.size(), 10);
  EXPECT_THAT(unprofitable.skipped, Each(Field(&SkippedBlock::reason, SkipReason::kNoSpaceFreed)));

  blocks_.assign(1, {.length = 1, .holders = {kNoNode, 5, kNoNode}});
  topology_.SetNodeState(5, {.alive = false});
  EXPECT_THAT(Build().value().skipped,
              ElementsAre(Field(&SkippedBlock::reason, SkipReason::kNoLiveReplica)));
}

TEST_F(StripePolicyTest, PaddingLimitsOfASmallBatch) {
  // Locality mixes four lengths, each of which fills two stripes, and one block is much longer.
  blocks_.resize(81);
  for (size_t index = 0; index < blocks_.size(); ++index) {
    blocks_[index].length = index == 80 ? 6'400'000 : 1000U << (3 * (index % 4));
  }
  const auto count_padded = [&](const Striping& striping) {
    return std::ranges::count_if(striping.stripes, [&](const StripeGroup& stripe) {
      std::set<uint32_t> lengths;
      for (const BlockIndex index : stripe.blocks) lengths.insert(blocks_[index].length);
      return lengths.size() > 1;
    });
  };
  EXPECT_GT(count_padded(Build().value()), 0);

  PaddingLimits padding{.max_parity_ratio = kPaddedParityRatio};
  const Striping postponed = Build({.padding = padding}).value();
  EXPECT_LT(postponed.stripes.size(), 8);
  EXPECT_EQ(postponed.skipped.size() + (kStripeBlockCount * postponed.stripes.size()), 81);

  padding.regroups_by_length = true;
  const Striping regrouped = Build({.padding = padding}).value();
  EXPECT_EQ(regrouped.stripes.size(), 8);
  EXPECT_EQ(count_padded(regrouped), 0);
  EXPECT_THAT(regrouped.skipped, ElementsAre(Field(&SkippedBlock::block, 80)));
}

TEST_F(StripePolicyTest, OnlyLargeBucketsGetTheirOwnStripes) {
  const auto count_mixed = [&](const Striping& striping) {
    return std::ranges::count_if(striping.stripes, [&](const StripeGroup& stripe) {
      return std::ranges::any_of(stripe.blocks, [&](BlockIndex index) {
        return blocks_[index].bucket_hash != blocks_[stripe.blocks.front()].bucket_hash;
      });
    });
  };
  const auto count_one_core = [](const Striping& striping) {
    return std::ranges::count(striping.stripes, kNoRack, &StripeGroup::alternate_rack);
  };
  blocks_ = PlaceBlocks(topology_, PlacementPolicy::kThreeRack, 48'003);
  const Striping one_bucket = Build().value();

  for (size_t index = 0; index < blocks_.size(); ++index) blocks_[index].bucket_hash = index % 2;
  const Striping two_buckets = Build().value();
  ExpectPartition({});
  EXPECT_LE(count_mixed(two_buckets), 9);
  EXPECT_LE(count_one_core(two_buckets), count_one_core(one_bucket) + 48);

  for (size_t index = 0; index < blocks_.size(); ++index) blocks_[index].bucket_hash = index % 500;
  EXPECT_TRUE(std::ranges::equal(Build().value().stripes, one_bucket.stripes, {},
                                 &StripeGroup::blocks, &StripeGroup::blocks));
}

TEST_F(StripePolicyTest, ListKeepsItsOrderAndRejectsBadBlocks) {
  std::vector<std::array<BlockIndex, kStripeBlockCount>> listed = {{9, 8, 7, 6, 5, 4, 3, 2, 1, 0}};
  const StripingOptions options{.policy = StripePolicy::kList, .listed_stripes = listed};
  EXPECT_THAT(Build(options).value().stripes, ElementsAre(Field(&StripeGroup::blocks, listed[0])));
  listed[0][0] = 8;
  EXPECT_THAT(Build(options).status().ToString(), HasSubstr("listed twice"));
  listed[0][0] = 16000;
  EXPECT_THAT(Build(options).status().ToString(), HasSubstr("unknown"));
}

}  // namespace
}  // namespace stripeline
