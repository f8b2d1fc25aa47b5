#include "scheduling/admission_limit.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

constexpr size_t kNodeCount = 2400;

// Runs the updates of a job that fills the limit, with attempts that take one second.
void RunWithoutDelay(AdmissionLimit& limit, int update_count) {
  for (int update = 0; update < update_count; ++update) {
    for (size_t index = 0; index < limit.limit() / 10; ++index) limit.RecordCommit();
    limit.Update(1ms, 1ms, limit.limit());
  }
}

TEST(AdmissionLimitTest, StartsFromTheNodeCountAndGrowsSlowlyUntilAttemptsCommit) {
  AdmissionLimit limit(100);
  EXPECT_EQ(limit.limit(), 200);
  for (int step = 0; step < 10; ++step) limit.Update(0ms, 0ms, limit.limit());
  EXPECT_EQ(limit.limit(), 210);
  RunWithoutDelay(limit, 10);
  EXPECT_GT(limit.limit(), 420);
}

TEST(AdmissionLimitTest, GrowsOnlyWhileItBindsAndFallsUnderDelay) {
  AdmissionLimit limit(kNodeCount);
  limit.Update(0ms, 0ms, 10);
  EXPECT_EQ(limit.limit(), AdmissionLimit::kLeaderLimit);
  RunWithoutDelay(limit, 40);
  EXPECT_EQ(limit.limit(), kMaxAttemptsInFlight);
  for (int step = 0; step < 15; ++step) limit.Update(1s, 0ms, limit.limit());
  EXPECT_EQ(limit.limit(), AdmissionLimit::kLeaderLimit);
}

TEST(AdmissionLimitTest, RatesAreTunedLessOnlyWhileManyAttemptsDelayTheLoop) {
  AdmissionLimit limit(kNodeCount);
  limit.Update(1s, 0ms, 10);
  EXPECT_EQ(limit.GetMinRoundInterval(), 0s);
  limit.Update(1s, 0ms, AdmissionLimit::kLeaderLimit);
  EXPECT_GT(limit.GetMinRoundInterval(), 0s);
  for (int step = 0; step < 10; ++step) limit.Update(1ms, 0ms, AdmissionLimit::kLeaderLimit);
  EXPECT_EQ(limit.GetMinRoundInterval(), 0s);
}

TEST(AdmissionLimitTest, FallsFarWhileNodesLackCpuAndThenRecovers) {
  AdmissionLimit limit(kNodeCount);
  limit.Update(0ms, 1s, 100);
  EXPECT_LT(limit.limit(), 200);
  for (int step = 0; step < 50; ++step) limit.Update(0ms, 1s, limit.limit());
  EXPECT_EQ(limit.limit(), AdmissionLimit::kMinLimit);
  for (int step = 0; step < 50; ++step) limit.Update(0ms, 1ms, /*attempt_count=*/0);
  EXPECT_EQ(limit.limit(), AdmissionLimit::kLeaderLimit);
}

}  // namespace
}  // namespace stripeline
