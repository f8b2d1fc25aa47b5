#include "dispatch/plan_runner.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripeline {
namespace {

TEST(PlanRunnerTest, ASlowLinkIsNotDividedAmongPlans) {
  const Topology topology =
      *BuildTopology({{.count = 2, .nodes_per_rack = 1, .node_rate = 1e9, .uplink_rate = 1e8},
                      {.count = 1, .nodes_per_rack = 1, .node_rate = 1e9, .uplink_rate = 5e5}});
  const LinkLedger ledger(topology, {.share_override = 0.2});
  std::vector<Flow> flows = {{.source = 0, .destination = 1}};
  EXPECT_EQ(GetPlansPerLink(topology, ledger, flows), 4);
  flows.push_back({.source = 1, .destination = 2});
  EXPECT_EQ(GetPlansPerLink(topology, ledger, flows), 1);
}

}  // namespace
}  // namespace stripeline
