#include "gateway/storage/read_cost_model.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

using Kind = ReadOutcome::Kind;

// Nodes 0 and 1 share a fast rack, node 2 has another, and node 4 has a ten times slower uplink.
class ReadCostModelTest : public testing::Test {
 protected:
  static constexpr uint64_t kBytes = 100'000;

  static ReadTarget MakeHardDisk(NodeId node, DiskIndex disk) {
    return {.node = node, .disk = disk, .access_seconds = 0.008, .disk_bytes_per_s = 5e7};
  }

  Duration GetCost(const ReadTarget& target) {
    return model_.EstimateRead(topology_, target, kBytes, now_).cost;
  }
  Duration GetCost(NodeId node) { return GetCost(ReadTarget{.node = node}); }

  void RunRead(const ReadTarget& target, Duration duration, const ReadOutcome& outcome) {
    const ReadCostModel::Ticket ticket = model_.StartRead(topology_, target, kBytes, now_);
    now_ += duration;
    model_.FinishRead(ticket, outcome, now_);
  }

  void RunRead(NodeId node, Duration duration, Kind kind = Kind::kServed) {
    RunRead({.node = node}, duration, {.kind = kind});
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
  model_.StartRead(topology_, {.node = 0}, kBytes, now_);
  EXPECT_NEAR(ToSeconds(GetCost(1) - GetCost(2)), 0.010, 1e-6);
}

TEST_F(ReadCostModelTest, StalledNodeBecomesMoreExpensiveThanASlowOne) {
  model_.StartRead(topology_, {.node = 0}, kBytes, now_);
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
  RunRead(0, 1ms, Kind::kFailed);
  topology_.SetNodeState(2, {.alive = false});
  EXPECT_GT(GetCost(0), GetCost(4));
  EXPECT_GT(GetCost(2), GetCost(4));
  RunRead(0, 11ms);
  EXPECT_LT(GetCost(0), GetCost(4));
}

TEST_F(ReadCostModelTest, APendingOrDeclinedReadDelaysOnlyItsDisk) {
  EXPECT_NEAR(ToSeconds(GetCost(MakeHardDisk(0, 0))), 0.021, 1e-6);
  RunRead(MakeHardDisk(0, 0), 1ms, {.kind = Kind::kDeclined, .disk_time = 30ms});
  EXPECT_NEAR(ToSeconds(GetCost(MakeHardDisk(0, 0))), 0.051, 1e-6);
  now_ += 30ms;
  model_.StartRead(topology_, MakeHardDisk(0, 1), kBytes, now_);
  EXPECT_NEAR(ToSeconds(GetCost(MakeHardDisk(0, 1)) - GetCost(MakeHardDisk(0, 0))), 0.010, 1e-6);
}

TEST_F(ReadCostModelTest, ASlowDiskIsNotTakenForASlowLink) {
  for (int count = 0; count < 10; ++count) {
    RunRead(MakeHardDisk(0, 0), 111ms, {.kind = Kind::kServed, .disk_time = 100ms});
  }
  EXPECT_GT(GetCost(MakeHardDisk(0, 0)), 80ms);
  EXPECT_NEAR(ToSeconds(GetCost(MakeHardDisk(0, 1))), 0.021, 1e-6);
}

TEST_F(ReadCostModelTest, ANodeIsStalledOnceTwoOfItsDisksAreSilent) {
  model_.StartRead(topology_, MakeHardDisk(0, 0), kBytes, now_);
  now_ += 1s;
  EXPECT_EQ(GetCost(MakeHardDisk(0, 0)), 1s);
  model_.StartRead(topology_, MakeHardDisk(0, 1), kBytes, now_);
  EXPECT_LT(GetCost(MakeHardDisk(0, 2)), 50ms);
  now_ += 1s;
  EXPECT_EQ(GetCost(MakeHardDisk(0, 2)), 1s);
}

}  // namespace
}  // namespace stripeline::gateway
