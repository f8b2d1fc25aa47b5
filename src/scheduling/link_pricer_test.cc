#include "scheduling/link_pricer.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "striping/cluster_test_support.h"

namespace stripeline {
namespace {

using test_cluster::kBlockLength;

// A batch of 12,000 stripes, all of them queued.
class LinkPricerTest : public ::testing::Test {
 protected:
  LinkPricerTest() { pricer_.SetSolution(batch_.solution, batch_.stripes.size()); }

  void AddPlannedBlocks(LinkId link, float block_count) {
    const std::array demand = {LinkDemand{.link = link, .wire_bytes = block_count * kBlockLength}};
    pricer_.AddBacklog(demand, 1);
  }

  // Returns the seconds that the batch is charged for one second of `link`.
  double GetCostPerSecond(LinkId link) {
    return pricer_.GetBalancedPrices()[link] * ledger_.GetBudget(link);
  }

  Topology topology_ = BuildTopology({test_cluster::MakeRacks(10, 40, 10, 40)}).value();
  LinkLedger ledger_{topology_, {}};
  std::vector<Block> blocks_ =
      test_cluster::PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 120'000);
  Batch batch_ = PrepareBatch(topology_, GetPayloadRates(topology_, ledger_), blocks_, {}).value();
  StripeQueue queue_{topology_, blocks_, batch_, {}};
  LinkPricer pricer_{topology_, ledger_, queue_, std::nullopt};
};

TEST_F(LinkPricerTest, PlansThatShareANodeRaiseItsPriceWhileMostStripesAreQueued) {
  // Twenty stripes with one encoder, whose link then needs ten times as long as the uplink.
  AddPlannedBlocks(GetUplinkOut(0), 60);
  AddPlannedBlocks(GetNodeInLink(0), 160);
  EXPECT_GT(pricer_.GetBacklogSeconds(GetNodeInLink(0)), 2 * pricer_.reference_backlog_s());
  EXPECT_GT(GetCostPerSecond(GetNodeInLink(0)), 100 * GetCostPerSecond(GetNodeInLink(1)));
}

TEST_F(LinkPricerTest, UplinkPriceFollowsItsPlansWhileMostStripesAreQueued) {
  const double price = GetCostPerSecond(GetUplinkOut(0));
  for (RackId rack = 1; rack < topology_.rack_count(); ++rack) {
    AddPlannedBlocks(GetUplinkOut(rack), 200);
    AddPlannedBlocks(GetUplinkIn(rack), 200);
  }
  pricer_.Refresh();
  EXPECT_LT(GetCostPerSecond(GetUplinkOut(0)), price / 10);
  AddPlannedBlocks(GetUplinkOut(0), 800);
  EXPECT_GT(GetCostPerSecond(GetUplinkOut(0)), 4 * price);
}

TEST_F(LinkPricerTest, SlowLinkThatOutlastsTheBatchIsPricedAsTheOnlyBottleneck) {
  AddPlannedBlocks(GetNodeOutLink(0), 10'000);
  EXPECT_DOUBLE_EQ(GetCostPerSecond(GetNodeOutLink(0)), 1);
}

}  // namespace
}  // namespace stripeline
