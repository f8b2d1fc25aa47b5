#include "scheduling/backlog_prices.h"

#include <gtest/gtest.h>

#include <array>

namespace stripeline {
namespace {

constexpr uint64_t kBlockBytes = 1000;

class BacklogPricesTest : public testing::Test {
 protected:
  BacklogPricesTest() { prices_.SetTopology(topology_); }

  double GetPrice(RackId rack) const { return prices_.prices()[GetUplinkIn(rack)]; }

  Topology topology_ =
      BuildTopology({{.count = 4, .nodes_per_rack = 1, .node_rate = 1e9, .uplink_rate = 1e9},
                     {.count = 1, .nodes_per_rack = 1, .node_rate = 1e8, .uplink_rate = 1e8}})
          .value();
  BacklogPrices prices_;
};

TEST_F(BacklogPricesTest, PriceFollowsTheQueuedBlocks) {
  const std::array flows = {Flow{.source = 0, .destination = 1, .bytes = 3 * kBlockBytes}};
  prices_.CountFlows(flows, kBlockBytes, 1);
  prices_.SetTopology(topology_);
  EXPECT_DOUBLE_EQ(GetPrice(1), 4 * GetPrice(2));
  prices_.CountFlows(flows, kBlockBytes, -1);
  EXPECT_DOUBLE_EQ(GetPrice(1), GetPrice(2));
}

TEST_F(BacklogPricesTest, SlowUplinkCostsMoreThanAFastOneWithTheSameBacklogTime) {
  const std::array flows = {Flow{.source = 0, .destination = 1, .bytes = 9 * kBlockBytes}};
  prices_.CountFlows(flows, kBlockBytes, 1);
  EXPECT_GT(GetPrice(4), 2 * GetPrice(1));
}

}  // namespace
}  // namespace stripeline
