#include "node/heartbeat_history.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

constexpr TimePoint kStart = TimePoint() + 1h;

TEST(HeartbeatHistoryTest, AGapRestartsThePeriod) {
  HeartbeatHistory history;
  EXPECT_EQ(history.GetContactStartUnixMs(kStart), HeartbeatHistory::kNoContact);
  history.RecordAnswer(kStart, 1000);
  history.RecordAnswer(kStart + 4s, 5000);
  EXPECT_EQ(history.GetContactStartUnixMs(kStart + 8s), 1000);
  EXPECT_EQ(history.GetContactStartUnixMs(kStart + 10s), HeartbeatHistory::kNoContact);
  history.RecordAnswer(kStart + 10s, 11'000);
  EXPECT_EQ(history.GetContactStartUnixMs(kStart + 12s), 11'000);
}

}  // namespace
}  // namespace stripeline
