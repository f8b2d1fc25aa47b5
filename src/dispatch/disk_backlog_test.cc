#include "dispatch/disk_backlog.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(DiskBacklogTest, OnlyEarlierTasksThatWaitedForTheNodesDiskCount) {
  DiskBacklog backlog;
  const TimePoint sent_at(100s);
  backlog.RecordTaskEnd(/*node=*/1, sent_at - 5s, /*disk_time=*/10s, sent_at + 10s);
  backlog.RecordTaskEnd(/*node=*/1, sent_at - 5s, /*disk_time=*/10ms, sent_at + 20s);
  backlog.RecordTaskEnd(/*node=*/1, sent_at + 5s, /*disk_time=*/10s, sent_at + 25s);
  EXPECT_EQ(backlog.GetAdvanceTime(1, sent_at), sent_at + 10s);
  EXPECT_EQ(backlog.GetAdvanceTime(1, sent_at + 5s), sent_at + 25s);
  EXPECT_EQ(backlog.GetAdvanceTime(1, sent_at - 20s), TimePoint::min());
  EXPECT_EQ(backlog.GetAdvanceTime(2, sent_at), TimePoint::min());
}

}  // namespace
}  // namespace stripeline
