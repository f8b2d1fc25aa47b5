#include "archiver/nightly_window.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

absl::StatusOr<std::optional<NightlySchedule>> ParseSection(const std::string& keys) {
  ClusterConfig config;
  ASSIGN_OR_RETURN(config.root, TomlTable::Parse("[nightly]\n" + keys, "test.toml"));
  return ParseNightlySchedule(config);
}

std::string MakeKeys(const char* start, const char* end, const char* time_zone = "Europe/Oslo") {
  return absl::StrFormat("start = '%s'\nend = '%s'\ntime_zone = '%s'\nolder_than = '30d'\n", start,
                         end, time_zone);
}

// Takes and returns UTC times. Oslo's clocks change at 01:00 UTC on 28 March and 31 October 2027.
std::string FindWindow(const char* start, const char* end, const char* now) {
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime("%Y-%m-%d %H:%M", absl::StrCat("2027-", now), &time, nullptr));
  const TimeInterval window =
      ParseSection(MakeKeys(start, end)).value().value_or(NightlySchedule()).FindWindow(time);
  return absl::FormatTime("%m-%d %H:%M", window.start, absl::UTCTimeZone()) + " to " +
         absl::FormatTime("%m-%d %H:%M", window.end, absl::UTCTimeZone());
}

TEST(NightlyWindowTest, WindowAcrossMidnightIsTheSameOnBothDays) {
  for (const char* now : {"01-10 12:00", "01-10 22:00", "01-11 02:59"}) {
    EXPECT_EQ(FindWindow("22:00", "04:00", now), "01-10 21:00 to 01-11 03:00");
  }
  EXPECT_EQ(FindWindow("22:00", "04:00", "01-11 03:00"), "01-11 21:00 to 01-12 03:00");
}

TEST(NightlyWindowTest, DaylightSavingShortensOrLengthensTheNight) {
  EXPECT_EQ(FindWindow("22:00", "04:00", "03-27 12:00"), "03-27 21:00 to 03-28 02:00");
  EXPECT_EQ(FindWindow("22:00", "04:00", "10-30 12:00"), "10-30 20:00 to 10-31 03:00");
}

TEST(NightlyWindowTest, SkippedAndRepeatedLocalTimesGiveOneWindow) {
  EXPECT_EQ(FindWindow("02:30", "05:00", "03-27 12:00"), "03-28 01:00 to 03-28 03:00");
  EXPECT_EQ(FindWindow("02:10", "02:50", "03-27 12:00"), "03-29 00:10 to 03-29 00:50");
  EXPECT_EQ(FindWindow("02:10", "02:50", "10-30 12:00"), "10-31 00:10 to 10-31 00:50");
  EXPECT_EQ(FindWindow("02:10", "02:50", "10-31 01:20"), "11-01 01:10 to 11-01 01:50");
}

TEST(NightlyWindowTest, BadSectionNamesTheLineAndTheCause) {
  EXPECT_FALSE(ParseSection("").value().has_value());
  const std::vector<std::pair<std::string, std::string>> cases = {
      {MakeKeys("24:00", "04:00"), "test.toml:2"},
      {MakeKeys("04:00", "4:00"), "must differ from start"},
      {MakeKeys("22:00", "04:00", "Europe/Nowhere"), "unknown time zone"},
      {MakeKeys("22:00", "04:00") + "prefix = 'a'", "requires a bucket"},
      {"start = '22:00'\nend = '04:00'\ntime_zone = 'UTC'", "older_than"},
      {"begin = '22:00'", "begin"}};
  for (const auto& [keys, cause] : cases) {
    EXPECT_THAT(ParseSection(keys).status().ToString(), testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace stripeline
