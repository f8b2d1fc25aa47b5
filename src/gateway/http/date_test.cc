#include "gateway/http/date.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

TEST(DateTest, AgreesWithAbseilOnEveryWeekdayAndMonth) {
  for (int day = 0; day < 800; ++day) {
    const absl::Time time = absl::FromUnixSeconds(1'800'000'000 + (int64_t{day} * 86'523));
    const absl::TimeZone utc = absl::UTCTimeZone();
    EXPECT_EQ(FormatHttpDate(time), absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT", time, utc));
    EXPECT_EQ(FormatIsoDate(time), absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, utc));
    EXPECT_EQ(ParseHttpDate(FormatHttpDate(time)), time);
    EXPECT_EQ(ParseCompactDate(FormatCompactDate(time)), time);
  }
}

}  // namespace
}  // namespace stripeline::gateway
