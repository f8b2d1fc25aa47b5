#include "dispatch/node_directory.h"

#include <gtest/gtest.h>

#include <memory>

#include "client/cluster_view.h"

namespace stripeline {
namespace {

// Two equal racks with one node each.
class NodeDirectoryTest : public testing::Test {
 protected:
  NodeDirectoryTest() {
    for (const char* name : {"r0", "r1"}) AddRackWithNode(name);
    PublishView();
  }

  void AddRackWithNode(const std::string& name) {
    proto::NodeRecord& node = *view_.add_nodes();
    node.set_node_id(view_.racks_size());
    node.set_rack_id(view_.racks_size());
    node.mutable_declaration()->set_name(name + "n0");
    node.mutable_declaration()->set_link_bytes_per_second(1e8);
    node.mutable_declaration()->set_placement_weight(1);
    view_.add_statuses();
    proto::RackRecord& rack = *view_.add_racks();
    rack.set_name(name);
    rack.set_uplink_bytes_per_second(1e8);
    rack.set_link_share(0.25);
  }

  // Refreshes the directory as after a node's registration.
  void PublishView() {
    view_.mutable_cluster()->set_topology_version(view_.cluster().topology_version() + 1);
    directory_.Refresh(view_, BuildTopology(view_).value(), TimePoint());
  }

  proto::ClusterView view_;
  NodeDirectory directory_{std::make_shared<NodeLeases>(1)};
};

TEST_F(NodeDirectoryTest, ARestartWithTheSameDeclarationKeepsTheTopology) {
  const uint64_t revision = directory_.topology_revision();
  view_.mutable_nodes(1)->set_incarnation(2);
  PublishView();
  EXPECT_EQ(directory_.topology_revision(), revision);
}

TEST_F(NodeDirectoryTest, TheShortestOutageIsThatOfTheNodeThatWasHeardLast) {
  view_.mutable_statuses(0)->set_silent_ms(60'000);
  view_.mutable_statuses(1)->set_silent_ms(9'000);
  PublishView();
  EXPECT_EQ(directory_.GetShortestOutage(), 9s);
}

TEST_F(NodeDirectoryTest, ConfiguredSharesReplaceTheDeclaredOnes) {
  AddRackWithNode("r2");
  directory_ = NodeDirectory(std::make_shared<NodeLeases>(1),
                             {.link_share = 0.3, .rack_shares = {{"r0", 0.05}, {"r1", 0.6}}});
  PublishView();
  EXPECT_EQ(directory_.topology().link_share(GetUplinkOut(0)), 0.05);
  EXPECT_EQ(directory_.topology().link_share(GetNodeInLink(0)), 0.05);
  EXPECT_EQ(directory_.topology().link_share(GetUplinkOut(1)), 0.6);
  EXPECT_EQ(directory_.topology().link_share(GetUplinkOut(2)), 0.25);
}

TEST_F(NodeDirectoryTest, ConfiguredRatesLimitTheDeclaredOnes) {
  directory_ = NodeDirectory(
      std::make_shared<NodeLeases>(1),
      {.max_uplink_rates = {{"r0", 1e7}, {"r1", 1e9}}, .max_node_link_rates = {{"r1n0", 2e7}}});
  PublishView();
  const Topology& topology = directory_.topology();
  EXPECT_EQ(topology.link_cap(GetUplinkIn(0)), 0.25 * 1e7);
  EXPECT_EQ(topology.link_cap(GetUplinkOut(1)), 0.25 * 1e8);
  EXPECT_EQ(topology.link_cap(GetNodeOutLink(0)), 0.25 * 1e8);
  EXPECT_EQ(topology.link_cap(GetNodeOutLink(1)), 0.25 * 2e7);
}

TEST_F(NodeDirectoryTest, APendingShareAppliesAtOnceOnlyIfItIsLower) {
  const auto add_pending_share = [&](const char* rack, double share) {
    proto::SetShareRequest request;
    request.set_rack(rack);
    request.set_share(share);
    ASSERT_TRUE(directory_.AddPendingShare(request).ok());
  };
  const auto get_share = [&](RackId rack) {
    return directory_.topology().link_share(GetUplinkIn(rack));
  };
  add_pending_share("r0", 0.9);
  add_pending_share("r1", 0.1);
  EXPECT_EQ(get_share(0), 0.25);
  EXPECT_EQ(get_share(1), 0.1);
  directory_.ResolvePendingShare(true);
  EXPECT_EQ(get_share(0), 0.9);
  EXPECT_EQ(get_share(1), 0.1);
  directory_.ResolvePendingShare(false);
  EXPECT_EQ(get_share(1), 0.25);
}

TEST_F(NodeDirectoryTest, AdoptsANodesNewRack) {
  view_.mutable_nodes(1)->set_rack_id(0);
  PublishView();
  EXPECT_EQ(directory_.topology().rack_of(1), 0U);
}

TEST_F(NodeDirectoryTest, AdoptsANodesNewPlacementWeight) {
  view_.mutable_nodes(1)->mutable_declaration()->set_placement_weight(0);
  PublishView();
  EXPECT_EQ(directory_.topology().node(1).placement_weight, 0);
}

TEST_F(NodeDirectoryTest, AdoptsANewRateThatLeavesTheCapUnchanged) {
  view_.mutable_racks(1)->set_uplink_bytes_per_second(5e7);
  view_.mutable_racks(1)->set_link_share(0.5);
  view_.mutable_nodes(1)->mutable_declaration()->set_link_bytes_per_second(5e7);
  PublishView();
  EXPECT_EQ(directory_.topology().link_rate(GetUplinkOut(1)), 5e7);
}

}  // namespace
}  // namespace stripeline
