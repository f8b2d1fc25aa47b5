#include "scheduling/overload_guard.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

void LoseNodes(OverloadGuard& guard, RackId rack_count, Duration time) {
  for (RackId node = 0; node < 20; ++node) guard.RecordLostNode(node % rack_count, TimePoint(time));
}

TEST(OverloadGuardTest, IgnoresIsolatedEpisodesAndFailuresInFewRacks) {
  OverloadGuard guard;
  LoseNodes(guard, 10, 10s);
  LoseNodes(guard, 10, 13s);
  LoseNodes(guard, 2, 20s);
  LoseNodes(guard, 10, 60s);
  EXPECT_EQ(guard.UpdateThrottle(TimePoint(60s)), 1);
}

TEST(OverloadGuardTest, HalvesOnEachRepeatedEpisodeAndRecovers) {
  OverloadGuard guard;
  for (const Duration time : {10s, 20s, 30s}) LoseNodes(guard, 10, time);
  EXPECT_EQ(guard.UpdateThrottle(TimePoint(30s)), 0.25);
  for (Duration time = 31s; time < 100s; time += 1s) guard.UpdateThrottle(TimePoint(time));
  EXPECT_EQ(guard.UpdateThrottle(TimePoint(100s)), 1);
}

}  // namespace
}  // namespace stripeline
