#include "scheduling/read_notice_budget.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

// Nodes 0 to 4 are faster than their uplink, and nodes 5 and 6 slower.
Topology BuildTwoRacks() {
  return *BuildTopology({{.count = 1, .nodes_per_rack = 5, .node_rate = 1e8, .uplink_rate = 1e7},
                         {.count = 1, .nodes_per_rack = 2, .node_rate = 1e6, .uplink_rate = 1e7}});
}

TEST(ReadNoticeBudgetTest, TheNoticesOfAllPeersFitTheLowestCapInTheRack) {
  Topology topology = BuildTwoRacks();
  const LinkId link = GetNodeInLink(3);
  ASSERT_TRUE(topology.SetLinkShare(link, 0.0001).ok());
  const std::vector<double> rates = ComputeReadNoticeRates(topology);
  EXPECT_GT(rates[0], 0);
  EXPECT_DOUBLE_EQ(rates[0] + rates[1] + rates[2] + rates[4], GetReadNoticeReserve(topology, link));
  EXPECT_LT(GetReadNoticeReserve(topology, link), 0.05 * topology.link_cap(link));
}

TEST(ReadNoticeBudgetTest, UplinksAndSlowerNodeLinksReserveNothing) {
  const Topology topology = BuildTwoRacks();
  EXPECT_EQ(GetReadNoticeReserve(topology, GetUplinkOut(0)), 0);
  EXPECT_EQ(GetReadNoticeReserve(topology, GetNodeOutLink(5)), 0);
  EXPECT_EQ(ComputeReadNoticeRates(topology)[5], 0);
}

}  // namespace
}  // namespace stripeline
