#include "archiver/configured_shares.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

ClusterConfig MakeConfig(const std::string& nightly_keys) {
  ClusterConfig config{.link_share = 0.1};
  for (const char* name : {"r0", "r1", "r2"}) {
    config.racks.push_back({.name = name, .uplink_bytes_per_s = 1e9});
  }
  config.racks[1].link_share = 0.2;
  config.racks[2].link_share = 0.3;
  config.root = *TomlTable::Parse(
      "[nightly]\nstart = '22:00'\nend = '04:00'\ntime_zone = 'UTC'\nlifecycle_only = true\n" +
          nightly_keys,
      "test.toml");
  return config;
}

TEST(ShareScheduleTest, SharesFallBeforeTheirTimeAndRiseAtIt) {
  const ShareSchedule schedule =
      MakeShareSchedule(MakeConfig("link_share = 0.5\nrack_shares = {r2 = 0.05}"));
  const auto get_shares = [&](Duration time_of_day) {
    return schedule.GetSharesAt(absl::UnixEpoch() + absl::FromChrono(time_of_day)).rack_shares;
  };
  for (const Duration time : {Duration(4h), Duration(12h), Duration(22h - 6s)}) {
    EXPECT_THAT(get_shares(time), ElementsAre(Pair("r0", 0.1), Pair("r1", 0.2), Pair("r2", 0.3)));
  }
  for (const Duration time : {22h - 1s, 4h - 1s}) {
    EXPECT_THAT(get_shares(time), ElementsAre(Pair("r0", 0.1), Pair("r1", 0.2), Pair("r2", 0.05)));
  }
  for (const Duration time : {Duration(22h), Duration(4h - 6s)}) {
    EXPECT_THAT(get_shares(time), ElementsAre(Pair("r0", 0.5), Pair("r1", 0.2), Pair("r2", 0.05)));
  }
}

TEST(ShareScheduleTest, BadNightlyKeysAreRefused) {
  EXPECT_TRUE(CheckConfiguredCaps(MakeConfig("link_share = 0.5")).ok());
  EXPECT_THAT(CheckConfiguredCaps(MakeConfig("rack_shares = {r9 = 0.5}")).ToString(),
              HasSubstr("r9"));
  EXPECT_THAT(CheckConfiguredCaps(MakeConfig("link_share = 1e-9")).ToString(),
              HasSubstr("min_share"));
  EXPECT_THAT(CheckConfiguredCaps(MakeConfig("older_than = '1d'")).ToString(),
              HasSubstr("lifecycle_only"));
}

}  // namespace
}  // namespace stripeline
