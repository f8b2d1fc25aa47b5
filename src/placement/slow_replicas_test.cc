#include "placement/slow_replicas.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(SlowReplicasTest, SlowReplicaIsAvoidedOnlyForOneWithComparableLinks) {
  // Nodes 0 and 1 are in fast racks, 2 and 3 in slow ones.
  const Topology topology =
      BuildTopology({{.count = 2, .nodes_per_rack = 1, .node_rate = 1e8, .uplink_rate = 1e7},
                     {.count = 2, .nodes_per_rack = 1, .node_rate = 1e8, .uplink_rate = 1e6}})
          .value();
  EXPECT_TRUE(CanAvoidSlowReplica(topology, 0, {kNoNode, 1, 2}));
  EXPECT_TRUE(CanAvoidSlowReplica(topology, 2, {kNoNode, kNoNode, 3}));
  EXPECT_FALSE(CanAvoidSlowReplica(topology, 0, {0, 2, 3}));
  EXPECT_FALSE(CanAvoidSlowReplica(topology, 0, {kNoNode, kNoNode, kNoNode}));
}

}  // namespace
}  // namespace stripeline
