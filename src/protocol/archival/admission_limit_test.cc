#include "protocol/archival/admission_limit.h"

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

}  // namespace
}  // namespace stripeline
