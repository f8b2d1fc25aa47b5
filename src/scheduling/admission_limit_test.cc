#include "scheduling/admission_limit.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(AdmissionLimitTest, GrowsOnlyWhileItBindsAndFallsUnderDelay) {
  AdmissionLimit limit;
  limit.Update(0ms, 10);
  EXPECT_EQ(limit.limit(), AdmissionLimit::kMinimum);
  for (int step = 0; step < 30; ++step) limit.Update(1ms, limit.limit());
  EXPECT_EQ(limit.limit(), AdmissionLimit::kMaximum);
  for (int step = 0; step < 15; ++step) limit.Update(1s, limit.limit());
  EXPECT_EQ(limit.limit(), AdmissionLimit::kMinimum);
}

TEST(AdmissionLimitTest, RatesAreTunedLessOnlyWhileManyAttemptsDelayTheLoop) {
  AdmissionLimit limit;
  limit.Update(1s, 10);
  EXPECT_EQ(limit.GetMinRoundInterval(), 0s);
  limit.Update(1s, AdmissionLimit::kMinimum);
  EXPECT_GT(limit.GetMinRoundInterval(), 0s);
  for (int step = 0; step < 10; ++step) limit.Update(1ms, AdmissionLimit::kMinimum);
  EXPECT_EQ(limit.GetMinRoundInterval(), 0s);
}

}  // namespace
}  // namespace stripeline
