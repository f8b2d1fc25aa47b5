#include "node/heartbeat_history.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

constexpr TimePoint kStart = TimePoint() + 1h;

TEST(HeartbeatHistoryTest, AGapRestartsThePeriod) {
  HeartbeatHistory history;
  EXPECT_FALSE(history.IsContinuousSince(2000, kStart));
  history.RecordAnswer(kStart, 1000);
  history.RecordAnswer(kStart + 4s, 5000);
  EXPECT_TRUE(history.IsContinuousSince(2000, kStart + 8s));
  EXPECT_FALSE(history.IsContinuousSince(0, kStart + 8s));
  EXPECT_FALSE(history.IsContinuousSince(2000, kStart + 10s));
  history.RecordAnswer(kStart + 10s, 11'000);
  EXPECT_FALSE(history.IsContinuousSince(2000, kStart + 10s));
  EXPECT_TRUE(history.IsContinuousSince(12'000, kStart + 12s));
}

}  // namespace
}  // namespace stripeline
