#include "monitoring/space_trend.h"

#include <gtest/gtest.h>

#include <string>

#include "monitoring/space_report.h"

namespace stripeline {
namespace {

constexpr int64_t kHourMs = 3'600'000;
constexpr uint64_t kNodeBytes = 1'000'000;

class SpaceTrendTest : public testing::Test {
 protected:
  SpaceTrendTest() {
    AddRack("r10");
    AddRack("r2");
  }

  void AddRack(const std::string& name) {
    for (int index = 0; index < 2; ++index) {
      proto::NodeRecord& node = *view_.add_nodes();
      node.set_rack_id(view_.racks_size());
      node.mutable_declaration()->set_rack_name(name);
      proto::NodeStatus& status = *view_.add_statuses();
      status.set_alive(true);
      status.set_reported(true);
      status.mutable_load()->set_free_bytes(kNodeBytes);
    }
    view_.add_racks();
  }

  // Each node of the first rack gains 1,200 bytes a day: 100 an hour, less 1,200 each night.
  void RunHours(int count) {
    for (int index = 0; index < count; ++index) {
      AddSpaceSample(view_, hour_ * kHourMs, history_);
      ++hour_;
      const uint64_t used_bytes = (100 * hour_) - (1200 * (hour_ / 24));
      view_.mutable_space()->set_live_copy_bytes(static_cast<int64_t>(2 * used_bytes));
      for (const int node : {0, 1}) {
        view_.mutable_statuses(node)->mutable_load()->set_used_bytes(used_bytes);
        view_.mutable_statuses(node)->mutable_load()->set_free_bytes(kNodeBytes - used_bytes);
      }
    }
  }

  SpaceTrend GetTrend() const { return ComputeSpaceTrend(view_, hour_ * kHourMs, history_); }

  proto::ClusterView view_;
  proto::SpaceHistory history_;
  int64_t hour_ = 0;
};

TEST_F(SpaceTrendTest, GrowthDoesNotDependOnTheTimeOfDay) {
  EXPECT_FALSE(GetTrend().cluster.growth_bytes_per_day);
  RunHours(24);
  for (int step = 0; step < 60; ++step) {
    RunHours(5);
    const SpaceTrend trend = GetTrend();
    ASSERT_EQ(trend.cluster.growth_bytes_per_day, 2400) << hour_;
    EXPECT_EQ(trend.cluster.GetDaysUntilFull(), trend.cluster.free_bytes / 2400);
    EXPECT_EQ(trend.racks[0].name, "r2");
    EXPECT_FALSE(trend.racks[0].GetDaysUntilFull());
    EXPECT_EQ(trend.racks[1].growth_bytes_per_day, 2400);
  }
  EXPECT_EQ(GetTrend().period, 7 * 24h);
}

TEST_F(SpaceTrendTest, OutagesAndNewRacksAreNoGrowth) {
  view_.mutable_statuses(2)->set_alive(false);
  view_.mutable_statuses(3)->set_alive(false);
  RunHours(3 * 24);
  view_.mutable_statuses(2)->set_alive(true);
  view_.mutable_statuses(2)->mutable_load()->set_used_bytes(5000);
  RunHours(24);
  view_.mutable_statuses(0)->set_alive(false);
  AddRack("r11");
  const SpaceTrend trend = GetTrend();
  EXPECT_EQ(trend.cluster.growth_bytes_per_day, 2400);
  EXPECT_EQ(trend.racks[0].growth_bytes_per_day, 0);
  EXPECT_EQ(trend.racks[1].growth_bytes_per_day, 2400);
  EXPECT_EQ(trend.racks[2].growth_bytes_per_day, 0);
}

TEST_F(SpaceTrendTest, TheHistoryIsBoundedAndSurvivesAWrongClock) {
  RunHours(200 * 24);
  EXPECT_LE(history_.samples_size(), (8 * 24) + 90);
  EXPECT_LT(history_.samples(0).unix_ms(), (hour_ - (85 * 24L)) * kHourMs);
  EXPECT_FALSE(AddSpaceSample(view_, (hour_ * kHourMs) - 1, history_));
  hour_ -= 12;
  RunHours(1);
  EXPECT_EQ(GetTrend().cluster.growth_bytes_per_day, 2400);
}

TEST(OldestDeletionTest, AnIncompleteAnswerIsNeverAllClear) {
  EXPECT_EQ(DescribeOldestDeletion({.is_complete = true}), "no deleted byte is on a disk");
  EXPECT_EQ(DescribeOldestDeletion({}), "unknown");
  EXPECT_EQ(
      DescribeOldestDeletion({.hole_age = 1h, .file_age = 72h}),
      "the oldest byte on a disk was deleted at least 3 days ago, and awaits its node's delete");
}

}  // namespace
}  // namespace stripeline
