#include "topology/topology.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

Topology MakeTopology() {
  return BuildTopology({{.count = 3, .nodes_per_rack = 2, .node_rate = 100, .uplink_rate = 10}})
      .value();
}

std::vector<std::string> ListPath(const Topology& topology, NodeId source, NodeId destination) {
  std::vector<std::string> names;
  topology.VisitPath(source, destination,
                     [&](LinkId link) { names.push_back(topology.GetLinkName(link)); });
  return names;
}

TEST(TopologyTest, PathUsesUplinksOnlyBetweenRacks) {
  const Topology topology = MakeTopology();
  EXPECT_THAT(ListPath(topology, 1, 1), IsEmpty());
  EXPECT_THAT(ListPath(topology, 0, 1), ElementsAre("r0n0.link.out", "r0n1.link.in"));
  EXPECT_THAT(ListPath(topology, 0, 5),
              ElementsAre("r0n0.link.out", "r0.uplink.out", "r2.uplink.in", "r2n1.link.in"));
}

TEST(TopologyTest, LinkNamesAndReverseLinksRoundTrip) {
  const Topology topology = MakeTopology();
  ASSERT_EQ(topology.links().size(), (3 * 2) + (6 * 3));
  for (const LinkId link : topology.links()) {
    EXPECT_EQ(topology.FindLink(topology.GetLinkName(link)), link);
    EXPECT_EQ(GetReverseLink(GetReverseLink(link)), link);
  }
  EXPECT_EQ(topology.FindLink("r9.uplink.out"), std::nullopt);
}

TEST(TopologyTest, SharesApplyToClusterRackOrLink) {
  Topology topology = MakeTopology();
  ASSERT_TRUE(topology.SetClusterShare(0.5).ok());
  ASSERT_TRUE(topology.SetRackShare(1, 0.2).ok());
  ASSERT_TRUE(topology.SetLinkShare(GetUplinkIn(1), 1).ok());
  EXPECT_DOUBLE_EQ(topology.link_cap(GetNodeInLink(0)), 50);
  EXPECT_DOUBLE_EQ(topology.link_cap(GetNodeInLink(2)), 20);
  EXPECT_DOUBLE_EQ(topology.link_cap(GetUplinkOut(1)), 2);
  EXPECT_DOUBLE_EQ(topology.link_cap(GetUplinkIn(1)), 10);
  EXPECT_DOUBLE_EQ(topology.total_cap(LinkKind::kUplinkIn), 5 + 10 + 5);
  EXPECT_EQ(topology.total_cap(LinkKind::kDisk), 0);
}

TEST(TopologyTest, BadInputNamesItsCauseAndChangesNothing) {
  Topology topology = MakeTopology();
  EXPECT_THAT(topology.AddRack({.name = "r0", .uplink_rate = 1}).status().ToString(),
              HasSubstr("duplicate"));
  EXPECT_THAT(topology.AddRack({.name = "new"}).status().ToString(), HasSubstr("uplink_rate=0"));
  EXPECT_THAT(topology.AddNode({.name = "new", .rack = 7, .link_rate = 1}).status().ToString(),
              HasSubstr("unknown rack"));
  EXPECT_THAT(topology.SetClusterShare(1.5).ToString(), HasSubstr("link_share=1.5"));
  EXPECT_EQ(topology.GetLinkCaps(), MakeTopology().GetLinkCaps());
}

}  // namespace
}  // namespace stripeline
