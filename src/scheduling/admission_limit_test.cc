#include "scheduling/admission_limit.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(AdmissionLimitTest, GrowsOnlyWhileItBindsAndFallsUnderDelay) {
  AdmissionLimit limit;
  limit.Update(0ms, 0ms, 10);
  EXPECT_EQ(limit.limit(), AdmissionLimit::kInitialLimit);
  for (int step = 0; step < 30; ++step) limit.Update(1ms, 0ms, limit.limit());
  EXPECT_EQ(limit.limit(), kMaxAttemptsInFlight);
  for (int step = 0; step < 15; ++step) limit.Update(1s, 0ms, limit.limit());
  EXPECT_EQ(limit.limit(), AdmissionLimit::kInitialLimit);
}

TEST(AdmissionLimitTest, RatesAreTunedLessOnlyWhileManyAttemptsDelayTheLoop) {
  AdmissionLimit limit;
  limit.Update(1s, 0ms, 10);
  EXPECT_EQ(limit.GetMinRoundInterval(), 0s);
  limit.Update(1s, 0ms, AdmissionLimit::kInitialLimit);
  EXPECT_GT(limit.GetMinRoundInterval(), 0s);
  for (int step = 0; step < 10; ++step) limit.Update(1ms, 0ms, AdmissionLimit::kInitialLimit);
  EXPECT_EQ(limit.GetMinRoundInterval(), 0s);
}

TEST(AdmissionLimitTest, FallsFarWhileNodesLackCpuAndThenRecovers) {
  AdmissionLimit limit;
  limit.Update(0ms, 1s, 100);
  EXPECT_LT(limit.limit(), 200);
  for (int step = 0; step < 50; ++step) limit.Update(0ms, 1s, limit.limit());
  EXPECT_EQ(limit.limit(), AdmissionLimit::kMinLimit);
  for (int step = 0; step < 50; ++step) limit.Update(0ms, 1ms, limit.limit());
  EXPECT_GE(limit.limit(), AdmissionLimit::kInitialLimit);
}

}  // namespace
}  // namespace stripeline
