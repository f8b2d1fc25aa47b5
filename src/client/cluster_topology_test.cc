#include <gtest/gtest.h>

#include "client/cluster_view.h"

namespace stripeline {
namespace {

TEST(ClusterTopologyTest, AStoredInvalidWeightAffectsOnlyItsNode) {
  proto::ClusterView view;
  proto::RackRecord& rack = *view.add_racks();
  rack.set_name("r0");
  rack.set_uplink_bytes_per_second(1);
  rack.set_link_share(1);
  proto::NodeDeclaration& node = *view.add_nodes()->mutable_declaration();
  node.set_name("r0n0");
  node.set_link_bytes_per_second(1);
  node.set_placement_weight(-1);
  view.add_statuses();
  const absl::StatusOr<Topology> topology = BuildTopology(view);
  ASSERT_TRUE(topology.ok()) << topology.status();
  EXPECT_EQ(topology->node(0).placement_weight, 0);
}

}  // namespace
}  // namespace stripeline
