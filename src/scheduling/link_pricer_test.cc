#include "scheduling/link_pricer.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "striping/cluster_test_support.h"

namespace stripeline {
namespace {

using test_cluster::kBlockLength;

// A batch whose backlog is 200 blocks on each uplink.
class LinkPricerTest : public ::testing::Test {
 protected:
  LinkPricerTest() {
    pricer_.Refresh(running_bytes_, batch_.stripes.size());
    for (const LinkId link : topology_.links()) {
      if (IsUplink(link)) AddPlannedBlocks(link, 200);
    }
    pricer_.Refresh(running_bytes_, batch_.stripes.size());
  }

  void AddPlannedBlocks(LinkId link, float block_count) {
    const std::array demand = {LinkDemand{.link = link, .wire_bytes = block_count * kBlockLength}};
    pricer_.AddBacklog(demand, 1);
  }

  // Returns the seconds that the batch is charged for one second of `link`.
  double GetCostPerSecond(LinkId link) {
    return pricer_.GetPrices()[link] * ledger_.GetBudget(link);
  }

  Topology topology_ = BuildTopology({test_cluster::MakeRacks(10, 40, 10, 40)}).value();
  LinkLedger ledger_{topology_, {}};
  std::vector<Block> blocks_ =
      test_cluster::PlaceBlocks(topology_, PlacementPolicy::kTwoRack, 120'000);
  Batch batch_ = PrepareBatch(topology_, GetPayloadRates(topology_, ledger_), blocks_, {}).value();
  std::vector<double> running_bytes_ = std::vector<double>(topology_.link_id_limit());
  LinkPricer pricer_{topology_, ledger_, batch_.solution, kBlockLength, std::nullopt};
};

TEST_F(LinkPricerTest, PlansThatShareANodeRaiseItsPrice) {
  AddPlannedBlocks(GetNodeInLink(0), 160);
  EXPECT_GT(pricer_.GetBacklogSeconds(GetNodeInLink(0)), 2 * pricer_.reference_backlog_s());
  EXPECT_GT(GetCostPerSecond(GetNodeInLink(0)), 100 * GetCostPerSecond(GetNodeInLink(1)));
}

TEST_F(LinkPricerTest, UplinkPriceFollowsItsBacklog) {
  const double price = GetCostPerSecond(GetUplinkOut(0));
  AddPlannedBlocks(GetUplinkOut(0), -200);
  EXPECT_LT(GetCostPerSecond(GetUplinkOut(0)), 0.6 * price);
  AddPlannedBlocks(GetUplinkOut(0), 400);
  EXPECT_GT(GetCostPerSecond(GetUplinkOut(0)), 4 * price);
}

TEST_F(LinkPricerTest, LinkThatCustomersHaveSaturatedStaysMoreExpensive) {
  const LinkId link = GetUplinkIn(0);
  const double price = GetCostPerSecond(link);
  for (const double load : {topology_.link_rate(link), 0.0}) {
    ledger_.SetCustomerLoad(link, load);
    pricer_.Refresh(running_bytes_, batch_.stripes.size());
  }
  EXPECT_GT(GetCostPerSecond(link), 1.1 * price);
}

TEST_F(LinkPricerTest, SlowLinkThatOutlastsTheBatchIsPricedAsTheOnlyBottleneck) {
  AddPlannedBlocks(GetNodeOutLink(0), 10'000);
  EXPECT_NEAR(GetCostPerSecond(GetNodeOutLink(0)), 1, 1e-3);
}

}  // namespace
}  // namespace stripeline
