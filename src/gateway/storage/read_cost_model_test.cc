#include "gateway/storage/read_cost_model.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

// Nodes 0 and 1 share a fast rack, node 2 has another, and node 4 has a ten times slower uplink.
class ReadCostModelTest : public testing::Test {
 protected:
  static constexpr uint64_t kBytes = 100'000;

  Duration GetCost(NodeId node) { return model_.EstimateRead(topology_, node, kBytes, now_).cost; }

  void RunRead(NodeId node, Duration duration, bool has_answered = true) {
    const ReadCostModel::Ticket ticket = model_.StartRead(topology_, node, kBytes, now_);
    now_ += duration;
    model_.FinishRead(ticket, has_answered, now_);
  }

  Topology topology_ =
      *BuildTopology({{.count = 2, .nodes_per_rack = 2, .node_rate = 1e8, .uplink_rate = 1e7},
                      {.count = 1, .nodes_per_rack = 1, .node_rate = 1e8, .uplink_rate = 1e6}});
  ReadCostModel model_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(ReadCostModelTest, FollowsTheSlowerLink) {
  EXPECT_NEAR(ToSeconds(GetCost(0)), 0.011, 1e-6);
  EXPECT_NEAR(ToSeconds(GetCost(4)), 0.101, 1e-6);
}

TEST_F(ReadCostModelTest, PendingReadsDelayTheWholeRack) {
  model_.StartRead(topology_, 0, kBytes, now_);
  EXPECT_NEAR(ToSeconds(GetCost(1) - GetCost(2)), 0.010, 1e-6);
}

TEST_F(ReadCostModelTest, StalledNodeBecomesMoreExpensiveThanASlowOne) {
  model_.StartRead(topology_, 0, kBytes, now_);
  now_ += 200ms;
  EXPECT_GT(GetCost(0), GetCost(4));
  EXPECT_LT(GetCost(1), GetCost(4));
}

TEST_F(ReadCostModelTest, LearnsThatAnUplinkIsSlowAndLaterTriesItAgain) {
  for (int count = 0; count < 10; ++count) RunRead(0, 100ms);
  EXPECT_GT(GetCost(1), 5 * GetCost(2));
  now_ += 1min;
  EXPECT_NEAR(ToSeconds(GetCost(1)), ToSeconds(GetCost(2)), 1e-3);
}

TEST_F(ReadCostModelTest, NeverExpectsMoreThanTheDeclaredRate) {
  for (int count = 0; count < 10; ++count) RunRead(4, 1ms);
  EXPECT_NEAR(ToSeconds(GetCost(4)), 0.101, 1e-6);
}

TEST_F(ReadCostModelTest, AvoidsFailedAndDeadNodes) {
  RunRead(0, 1ms, /*has_answered=*/false);
  topology_.SetNodeState(2, {.alive = false});
  EXPECT_GT(GetCost(0), GetCost(4));
  EXPECT_GT(GetCost(2), GetCost(4));
  RunRead(0, 11ms);
  EXPECT_LT(GetCost(0), GetCost(4));
}

}  // namespace
}  // namespace stripeline::gateway
