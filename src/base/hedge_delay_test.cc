#include "base/hedge_delay.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(HedgeDelayTest, FollowsTheMedianAndIgnoresStalls) {
  HedgeDelay delay(/*margin=*/1ms, /*max_delay=*/50ms);
  EXPECT_EQ(delay.GetDelay(), 50ms);
  for (int index = 1; index < 1000; ++index) delay.RecordLatency(index % 4 == 0 ? 1000ms : 4ms);
  EXPECT_GT(delay.GetDelay(), 8ms);
  EXPECT_LT(delay.GetDelay(), 11ms);
  for (int index = 0; index < 100; ++index) delay.RecordLatency(1s);
  EXPECT_EQ(delay.GetDelay(), 50ms);
}

TEST(HedgeDelayTest, ExceedsTheLatencyOfSaturatedServersAndThenFallsAgain) {
  HedgeDelay delay(/*margin=*/1ms, /*max_delay=*/50ms, /*max_saturated_delay=*/4s);
  EXPECT_EQ(delay.GetDelay(), 50ms);
  for (int index = 0; index < 100; ++index) delay.RecordLatency(300ms);
  EXPECT_GT(delay.GetDelay(), 500ms);
  for (int index = 0; index < 100; ++index) delay.RecordLatency(4ms);
  EXPECT_LT(delay.GetDelay(), 11ms);
}

TEST(HedgeDelayTest, AllowsOneEarlyHedgeInEightRequests) {
  HedgeDelay delay(/*margin=*/1ms, /*max_delay=*/50ms);
  int hedge_count = 0;
  for (int index = 0; index < 800; ++index) {
    delay.RecordLatency(1ms);
    if (delay.GetDelay() == 50ms) continue;
    delay.RecordHedge();
    ++hedge_count;
  }
  EXPECT_EQ(hedge_count, 100);
}

}  // namespace
}  // namespace stripeline
