#include "meta/node_health.h"

#include <gtest/gtest.h>

#include <cmath>

namespace stripeline {
namespace {

class NodeHealthTest : public testing::Test {
 protected:
  NodeHealthTest() { table_.AdvanceTime(1, now_); }

  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) table_.AdvanceTime(1, now_ += 250ms);
  }

  NodeHealthTable table_;
  TimePoint now_;
};

TEST_F(NodeHealthTest, ASilentNodeIsDeadAfterTheTimeout) {
  table_.RecordHeartbeat(2, {});
  RunFor(kNodeSilenceTimeout - 250ms);
  EXPECT_TRUE(table_.IsKnownAlive(2));
  RunFor(250ms);
  EXPECT_FALSE(table_.IsKnownAlive(2));
  EXPECT_FALSE(table_.GetStatus(2).alive());
}

TEST_F(NodeHealthTest, ANewWriterPresumesNodesAliveButReclaimsNothingOnThat) {
  table_.RecordHeartbeat(2, {});
  RunFor(1min);
  table_.AdvanceTime(2, now_);
  EXPECT_TRUE(table_.GetStatus(2).alive());
  EXPECT_FALSE(table_.GetStatus(2).reported());
  EXPECT_FALSE(table_.IsKnownAlive(2));
}

TEST_F(NodeHealthTest, AReportedLoadIsBoundedAndFinite) {
  proto::NodeLoad load;
  load.set_customer_in_bytes_per_second(std::nan(""));
  for (int index = 0; index < 2000; ++index) load.add_disks()->set_cause(std::string(8000, 'x'));
  load.mutable_disks(0)->set_bytes_per_second(-1);
  load.mutable_disks(1)->set_bytes_per_second(100);
  table_.RecordHeartbeat(2, load);
  const proto::NodeLoad stored = table_.GetStatus(2).load();
  EXPECT_LT(stored.ByteSizeLong(), 1'000'000);
  EXPECT_EQ(stored.customer_in_bytes_per_second(), 0);
  EXPECT_EQ(stored.disks(0).bytes_per_second(), 0);
  EXPECT_EQ(stored.disks(1).bytes_per_second(), 100);
}

TEST_F(NodeHealthTest, DelayedOrReorderedHeartbeatIsNotFresh) {
  EXPECT_TRUE(table_.IsHeartbeatFresh(2, 5000, /*now_unix_ms=*/5050));
  EXPECT_FALSE(table_.IsHeartbeatFresh(2, 5000, /*now_unix_ms=*/5500));
  table_.RecordHeartbeat(2, {}, 5020);
  EXPECT_FALSE(table_.IsHeartbeatFresh(2, 5000, /*now_unix_ms=*/5050));
  EXPECT_TRUE(table_.IsHeartbeatFresh(2, 5040, /*now_unix_ms=*/5050));
}

TEST_F(NodeHealthTest, AStallOfTheWriterIsNotSilenceOfTheNodes) {
  table_.RecordHeartbeat(2, {});
  table_.AdvanceTime(1, now_ + 1min);
  EXPECT_TRUE(table_.IsKnownAlive(2));
}

}  // namespace
}  // namespace stripeline
