#include "metalog/log_pins.h"

#include <gtest/gtest.h>

namespace stripeline::metalog {
namespace {

TEST(LogPinsTest, TheLowestPinHoldsUntilItIsReleasedOrExpires) {
  const TimePoint start;
  LogPins pins;
  pins.SetPin("first", 10, start);
  pins.SetPin("second", 20, start + 1s);
  pins.SetPin("third", 30, start + 2s);
  EXPECT_EQ(pins.GetFirstPinnedIndex(start + 2s), 11);
  EXPECT_EQ(pins.GetFirstPinnedIndex(start + kLogPinTimeout), 21);
  pins.SetPin("second", std::nullopt, start + kLogPinTimeout);
  EXPECT_EQ(pins.GetFirstPinnedIndex(start + kLogPinTimeout), 31);
  EXPECT_EQ(pins.GetFirstPinnedIndex(start + 2 * kLogPinTimeout), UINT64_MAX);
}

}  // namespace
}  // namespace stripeline::metalog
