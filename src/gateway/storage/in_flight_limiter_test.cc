#include "gateway/storage/in_flight_limiter.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripeline::gateway {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

size_t CountAvailableBytes(InFlightLimiter& limiter, TimePoint now) {
  std::vector<InFlightLimiter::Permit> permits;
  while (limiter.HasCapacity(now)) permits.push_back(limiter.Acquire(1));
  return permits.size();
}

TEST(InFlightLimiterTest, APermitCountsUntilItIsDestroyed) {
  InFlightLimiter limiter(10, 1s);
  InFlightLimiter::Permit permit = limiter.Acquire(4);
  EXPECT_EQ(CountAvailableBytes(limiter, kStartTime), 6);
  permit.reset();
  EXPECT_EQ(CountAvailableBytes(limiter, kStartTime), 10);
}

TEST(InFlightLimiterTest, PermitsThatAreNeverReleasedDoNotBlockAdmission) {
  InFlightLimiter limiter(10, 1s);
  ASSERT_TRUE(limiter.TryAdmit(kStartTime));
  const InFlightLimiter::Permit permit = limiter.Acquire(1000);
  EXPECT_FALSE(limiter.TryAdmit(kStartTime + 1s));
  const TimePoint now = kStartTime + 2s;
  EXPECT_TRUE(limiter.TryAdmit(now));
  EXPECT_FALSE(limiter.TryAdmit(now));
  limiter.RecordFastCompletion(now);
  EXPECT_TRUE(limiter.TryAdmit(now));
  EXPECT_TRUE(limiter.TryAdmit(now));
  EXPECT_FALSE(limiter.TryAdmit(now));
  limiter.RecordFastCompletion(now);
  EXPECT_FALSE(limiter.TryAdmit(now + 1s));
}

TEST(InFlightLimiterTest, TheLimitFollowsTheArrivalRate) {
  InFlightLimiter limiter(10, 500ms);
  TimePoint now = kStartTime;
  for (; now < kStartTime + 10s; now += 1ms) limiter.RecordArrival(2, now);
  EXPECT_NEAR(CountAvailableBytes(limiter, now), 1010, 5);
  EXPECT_EQ(CountAvailableBytes(limiter, now + 10s), 10);
}

}  // namespace
}  // namespace stripeline::gateway
