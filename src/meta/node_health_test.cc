#include "meta/node_health.h"

#include <gtest/gtest.h>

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

TEST_F(NodeHealthTest, AStallOfTheWriterIsNotSilenceOfTheNodes) {
  table_.RecordHeartbeat(2, {});
  table_.AdvanceTime(1, now_ + 1min);
  EXPECT_TRUE(table_.IsKnownAlive(2));
}

}  // namespace
}  // namespace stripeline
