#include "sim/timeline.h"

#include <absl/strings/str_format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <string>

namespace stripeline {
namespace {

using nlohmann::json;
using testing::HasSubstr;

// 40 nodes that receive 100 blocks of 1 MB a day.
struct SmallCluster {
  std::string timeline;
  std::string disk_size = "1GB";
  std::string sizes = R"(object_sizes = [["5KB", 1]])";
  std::string uplink_mbit_s = "100";
  std::string window = "6h";
  std::string further_racks;

  absl::StatusOr<json> Simulate() const {
    const std::string text = absl::StrFormat(
        R"(name = "test"
[[racks]]
count = 10
nodes_per_rack = 4
node_mbit_s = 1000
uplink_mbit_s = %s
disk_size = "%s"
%s
[data]
cold_size = "100MB"
%s
placement = "three-rack"
[archive]
window = "%s"
[timeline]
%s)",
        uplink_mbit_s, disk_size, further_racks,
        sizes + (sizes.starts_with("object") ? "\nmax_block_size = \"1MB\"" : ""), window,
        timeline);
    ASSIGN_OR_RETURN(const Scenario scenario, ParseScenario(text, "test.toml"));
    return SimulateTimeline(scenario, Strategy::kAuto);
  }
};

constexpr const char* kEqualBlocks = R"(block_sizes = [["1MB", 1]])";

TEST(TimelineTest, FillsOnTheDayThatTheCapacityImplies) {
  // 140 MB stay each day, and a day's replicas need 300 MB of the 4 GB.
  SmallCluster cluster{.timeline = "days = 40", .disk_size = "100MB", .sizes = kEqualBlocks};
  const json report = cluster.Simulate().value();
  EXPECT_NEAR(report["full_day"].get<double>(), 28, 1);
  EXPECT_NEAR(report["days"][10]["archived_footprint"].get<double>(), 1.4, 1e-6);

  cluster.timeline = "days = 12";
  const json shorter = cluster.Simulate().value();
  EXPECT_TRUE(shorter["full_day"].is_null());
  EXPECT_NEAR(shorter["projected_full_day"].get<double>(), 28, 1);
  EXPECT_EQ(cluster.Simulate().value(), shorter);
}

TEST(TimelineTest, HolesFollowTheDeleteRateWithoutCompaction) {
  const json report = SmallCluster{.timeline = R"(days = 10
archived_size = "10GB"
deleted_fraction = 0.25
deleted_within = "10d"
compaction_threshold = 1)"}
                          .Simulate()
                          .value();
  // Of the 10 GB three quarters are live, and of the further 1 GB 88%.
  EXPECT_NEAR(report["days"].back()["archived_footprint"].get<double>(), 1.4 * 11 / 8.38, 0.01);
  EXPECT_EQ(report["cross_rack_bytes"]["compaction"], 0);
}

TEST(TimelineTest, CompactionBoundsTheFootprintUnlessItsShareIsTooLow) {
  SmallCluster cluster{.timeline = R"(days = 24
archived_size = "2GB"
deleted_fraction = 0.05
deleted_within = "1d"
compaction_threshold = 0.25
)"};
  const json report = cluster.Simulate().value();
  EXPECT_LT(report["recent_archived_footprint"].get<double>(), 1.4 / 0.75);
  EXPECT_NEAR(report["crossings_per_deleted_byte"].get<double>(), 2.7, 0.7);

  cluster.timeline += "repair_share = 0.000005";
  const json starved = cluster.Simulate().value();
  EXPECT_GT(starved["recent_archived_footprint"].get<double>(), 1.4 / 0.75);
  EXPECT_THAT(starved["days"].back()["maintenance_bottleneck"].dump(), HasSubstr("uplink"));
  EXPECT_TRUE(report["days"].back()["maintenance_bottleneck"].is_null());
}

TEST(TimelineTest, AMissedWindowLeavesReplicas) {
  const json report =
      SmallCluster{
          .timeline = "days = 5", .sizes = kEqualBlocks, .uplink_mbit_s = "1", .window = "20s"}
          .Simulate()
          .value();
  EXPECT_EQ(report["missed_windows"], 5);
  EXPECT_GT(report["days"][4]["night_s"], report["days"][0]["night_s"]);
  EXPECT_GT(report["days"][4]["footprint"], 2);
}

TEST(TimelineTest, ALostRackIsRebuiltAndANewOneIsFilled) {
  const json report =
      SmallCluster{.timeline = "days = 6\narchived_size = \"10GB\"\nrack_loss_days = [2]",
                   .sizes = kEqualBlocks,
                   .further_racks = R"([[racks]]
count = 1
nodes_per_rack = 4
node_mbit_s = 1000
uplink_mbit_s = 100
disk_size = "1GB"
first_day = 4)"}
          .Simulate()
          .value();
  const json& days = report["days"];
  EXPECT_EQ(days[0]["cross_rack_bytes"]["repair"], 0);
  // A tenth of the 14 GB is lost, and a rebuilt byte crosses several times.
  EXPECT_GT(days[1]["cross_rack_bytes"]["repair"], 2 * 1.4e9);
  EXPECT_EQ(days[1]["degraded_stripes"], 0);
  EXPECT_NEAR(days[1]["archived_footprint"].get<double>(), 1.4, 1e-6);
  EXPECT_EQ(days[2]["rack_fills"].size(), 10);
  EXPECT_GT(days[5]["rack_fills"][10].get<double>(), 0.75 * days[5]["fill"].get<double>());
}

TEST(TimelineTest, ASampleGivesTheFiguresOfAllStripes) {
  SmallCluster cluster{.timeline = R"(days = 3
archived_size = "50GB"
deleted_fraction = 0.05
deleted_within = "1d"
)",
                       .disk_size = "10GB"};
  const json full = cluster.Simulate().value();
  cluster.timeline += "sample_stripes = 1000";
  const json sample = cluster.Simulate().value();
  EXPECT_EQ(full["scale"], 1);
  EXPECT_GT(sample["scale"], 4);
  for (const char* field : {"used_bytes", "live_bytes", "stripes", "deleted_bytes"}) {
    EXPECT_NEAR(sample["days"][2][field].get<double>() / full["days"][2][field].get<double>(), 1,
                0.02)
        << field;
  }
}

TEST(TimelineTest, BadInputNamesTheCause) {
  const auto get_error = [](const SmallCluster& cluster) {
    return std::string(cluster.Simulate().status().message());
  };
  EXPECT_THAT(get_error({.timeline = "days = 0"}), HasSubstr("timeline.days"));
  EXPECT_THAT(get_error({.timeline = "days = 1\ndeleted_fraction = 0.1"}),
              HasSubstr("deleted_within"));
  EXPECT_THAT(get_error({.timeline = "days = 1", .disk_size = "0B"}), HasSubstr("disk_size"));
  EXPECT_THAT(get_error({.timeline = "days = 1\narchived_size = \"1PB\""}),
              HasSubstr("do not fit"));
}

TEST(TimelineTest, TheScenariosParse) {
  for (const char* name : {"photos-and-videos", "small-objects"}) {
    const auto scenario = LoadScenario(
        absl::StrCat(STRIPELINE_SOURCE_DIRECTORY, "/scenarios/timeline/", name, ".toml"));
    EXPECT_EQ(scenario.value().timeline.value().day_count, 365);
  }
}

}  // namespace
}  // namespace stripeline
