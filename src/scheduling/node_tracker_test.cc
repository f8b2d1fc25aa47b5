#include "scheduling/node_tracker.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(NodeTrackerTest, NodeWithSuspendedWritesStaysASourceAndRecovers) {
  Topology topology =
      *BuildTopology({{.count = 1, .nodes_per_rack = 2, .node_rate = 1e6, .uplink_rate = 1e6}});
  NodeTracker tracker(topology);
  const TimePoint start;

  tracker.SuspendWrites(0, start);
  tracker.AdvanceTime(start + 59s);
  tracker.SetReportedState(0, {.free_bytes = 1000});
  EXPECT_TRUE(topology.node_state(0).alive);
  EXPECT_FALSE(topology.CanStore(0, 1));
  EXPECT_TRUE(topology.CanStore(1, 1));

  tracker.AdvanceTime(start + 60s);
  EXPECT_TRUE(topology.CanStore(0, 1000));
}

TEST(NodeTrackerTest, APlanCannotKeepAReplicaOnANodeThatEnteredMaintenance) {
  Topology topology =
      *BuildTopology({{.count = 1, .nodes_per_rack = 2, .node_rate = 1e6, .uplink_rate = 1e6}});
  NodeTracker tracker(topology);
  Plan plan;
  plan.inputs.emplace_back();
  plan.kept.push_back({.node = 0});
  EXPECT_TRUE(tracker.CanRunPlan(plan));
  tracker.SetReportedState(0, {.draining = true, .in_maintenance = true});
  EXPECT_FALSE(tracker.CanRunPlan(plan));
}

}  // namespace
}  // namespace stripeline
