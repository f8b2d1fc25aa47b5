#include "repair/fill_balance.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripeline {
namespace {

constexpr uint64_t kCopyBytes = 1000;

struct NodeFill {
  uint64_t copy_count = 0;
  uint64_t capacity_copy_count = 100'000;
  double weight = 1;
};

FillBalance MakeBalance(const std::vector<NodeFill>& nodes) {
  Topology topology;
  const RackId rack = topology.AddRack({.name = "r0", .uplink_rate = 1}).value();
  proto::ClusterView view;
  for (const NodeFill& fill : nodes) {
    const NodeId node = topology
                            .AddNode({.name = std::to_string(topology.node_count()),
                                      .rack = rack,
                                      .link_rate = 1,
                                      .placement_weight = fill.weight})
                            .value();
    topology.SetNodeState(node, {.capacity_bytes = fill.capacity_copy_count * kCopyBytes});
    proto::NodeStatus& status = *view.add_statuses();
    status.set_reported(true);
    status.mutable_load()->set_copy_count(fill.copy_count);
    status.mutable_load()->set_used_bytes(fill.copy_count * kCopyBytes);
  }
  return {view, topology};
}

TEST(FillBalanceTest, AnEmptyNodeIsUnderfullUnlessChanceExplainsIt) {
  EXPECT_FALSE(MakeBalance({{0}, {15}, {15}}).IsUnderfull(0, 0.75));
  const FillBalance balance = MakeBalance({{0}, {100}, {200}});
  EXPECT_TRUE(balance.IsUnderfull(0, 0.75));
  EXPECT_EQ(balance.GetMissingBytes(0, 1), 100 * kCopyBytes);
  EXPECT_EQ(balance.DrawSource(1), 2);
}

TEST(FillBalanceTest, SharesFollowCapacitiesOrDifferentWeights) {
  EXPECT_EQ(MakeBalance({{0, 30'000}, {4000, 10'000}}).GetMissingBytes(0, 1), 3000 * kCopyBytes);
  EXPECT_EQ(MakeBalance({{0, 30'000, 1}, {4000, 10'000, 3}}).GetMissingBytes(0, 1),
            1000 * kCopyBytes);
  EXPECT_FALSE(MakeBalance({{0, 30'000, 0}, {4000}}).IsUnderfull(0, 0.75));
}

}  // namespace
}  // namespace stripeline
