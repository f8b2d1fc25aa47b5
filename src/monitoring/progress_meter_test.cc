#include "monitoring/progress_meter.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

ProgressMeter CreateMeter(uint64_t first_bytes, uint64_t bytes_per_s) {
  ProgressMeter meter;
  for (size_t index = 0; index < ProgressMeter::kSampleCount; ++index) {
    meter.AddSample(TimePoint() + std::chrono::seconds(index), first_bytes + index * bytes_per_s);
  }
  return meter;
}

TEST(ProgressMeterTest, UsesTheMeasuredRateWhenTheJobIsSlowerThanItsLinks) {
  EXPECT_EQ(CreateMeter(500, 100).EstimateRemainingTime(6000, 20s), 60s);
}

TEST(ProgressMeterTest, UsesTheBusiestLinkWhenItFinishesLast) {
  EXPECT_EQ(CreateMeter(500, 100).EstimateRemainingTime(6000, 90s), 90s);
}

TEST(ProgressMeterTest, IgnoresTheRateDuringStartUpAndPauses) {
  EXPECT_EQ(CreateMeter(0, 1).EstimateRemainingTime(6000, 20s), 20s);
  EXPECT_EQ(CreateMeter(500, 0).EstimateRemainingTime(6000, 20s), 20s);
  EXPECT_EQ(ProgressMeter().EstimateRemainingTime(6000, 20s), 20s);
}

TEST(ProgressMeterTest, EstimateIsSteadyWhenWorkFinishesInBursts) {
  ProgressMeter meter;
  for (int second = 0; second < 100; ++second) {
    const uint64_t finished_bytes = 700 * static_cast<uint64_t>(1 + second / 7);
    meter.AddSample(TimePoint() + std::chrono::seconds(second), finished_bytes);
    if (second < 40) continue;
    EXPECT_NEAR(ToSeconds(meter.EstimateRemainingTime(5000, 0s)), 50, 9) << second;
    EXPECT_EQ(meter.GetIdleTime(), std::chrono::seconds(second % 7));
  }
}

TEST(ProgressMeterTest, EstimateFollowsTheRateOfASlowTail) {
  ProgressMeter meter;
  int second = 0;
  for (; second <= 15; ++second) meter.AddSample(TimePoint() + (second * 1s), 1 + (600 * second));
  // The last tenth takes 12 s.
  for (int tail_s = 1; tail_s < 12; ++tail_s, ++second) {
    meter.AddSample(TimePoint() + (second * 1s), 9001 + (83 * tail_s));
    if (tail_s < 3) continue;
    EXPECT_NEAR(ToSeconds(meter.EstimateRemainingTime(83 * (12 - tail_s), 0s)), 12 - tail_s, 0.1);
  }
}

TEST(ProgressMeterTest, DropsOldSamples) {
  ProgressMeter meter = CreateMeter(0, 100);
  EXPECT_EQ(meter.GetRate(), 100);
  for (size_t index = 0; index < ProgressMeter::kSampleCount; ++index) {
    meter.AddSample(TimePoint() + 1min + std::chrono::seconds(index), 5000 + index * 7);
  }
  EXPECT_EQ(meter.GetRate(), 7);
}

}  // namespace
}  // namespace stripeline
