#include "repair/repair_queue.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

constexpr TimePoint kStart{};

std::string TakeId(RepairQueue& queue) {
  return queue.TakeNext().value_or(RepairQueue::Entry{}).id;
}

TEST(RepairQueueTest, KeepsAndReturnsTheMostEndangeredFirst) {
  RepairQueue queue(/*capacity=*/2);
  queue.Add({.loss_margin = 3, .id = "dropped"}, kStart);
  queue.Add({.loss_margin = 2, .id = "worsened"}, kStart);
  queue.Add({.loss_margin = 1, .id = "second"}, kStart);
  queue.Add({.loss_margin = 0, .id = "worsened"}, kStart);
  queue.AddIfAbsent({.loss_margin = 9, .id = "worsened"}, kStart);
  EXPECT_EQ(TakeId(queue), "worsened");
  EXPECT_EQ(TakeId(queue), "second");
  EXPECT_EQ(TakeId(queue), "");
}

TEST(RepairQueueTest, LimitsTheRunningUnreadableGroups) {
  RepairQueue queue(/*capacity=*/10);
  queue.Add({.loss_margin = -2, .id = "first"}, kStart);
  queue.Add({.loss_margin = -1, .id = "second"}, kStart);
  queue.Add({.loss_margin = 0, .id = "readable"}, kStart);
  const auto take_id = [&] {
    return queue.TakeNext(/*max_unreadable_count=*/1).value_or(RepairQueue::Entry{}).id;
  };
  EXPECT_EQ(take_id(), "first");
  EXPECT_EQ(take_id(), "readable");
  EXPECT_EQ(take_id(), "");
  EXPECT_TRUE(queue.MarkUnreadable("first", /*max_unreadable_count=*/1));
  EXPECT_FALSE(queue.MarkUnreadable("readable", /*max_unreadable_count=*/1));
  queue.Finish("first", /*has_succeeded=*/false, kStart);
  EXPECT_EQ(take_id(), "second");
}

TEST(RepairQueueTest, IgnoresARunningGroupAndBacksOffAFailingOne) {
  RepairQueue queue(/*capacity=*/10);
  const auto try_at = [&](Duration time) {
    queue.Add({.id = "group"}, kStart + time);
    return queue.TakeNext().has_value();
  };
  EXPECT_TRUE(try_at(0s));
  EXPECT_FALSE(try_at(0s));
  queue.Finish("group", /*has_succeeded=*/false, kStart);
  EXPECT_FALSE(try_at(999ms));
  EXPECT_TRUE(try_at(1s));
  queue.Finish("group", /*has_succeeded=*/false, kStart + 1s);
  EXPECT_FALSE(try_at(2s));
  EXPECT_TRUE(try_at(3s));
  queue.Finish("group", /*has_succeeded=*/true, kStart + 3s);
  EXPECT_TRUE(try_at(3s));
}

}  // namespace
}  // namespace stripeline
