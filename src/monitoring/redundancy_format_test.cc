#include "monitoring/redundancy_format.h"

#include <gmock/gmock.h>

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::Pair;

proto::RedundancyReport MakeCountedReport() {
  proto::RedundancyReport report;
  report.set_is_counted(true);
  return report;
}

TEST(RedundancyFormatTest, OnlyACompleteAndCurrentCountIsFull) {
  proto::RedundancyReport report = MakeCountedReport();
  EXPECT_EQ(DescribeRedundancy(report), "full");
  report.set_age_s(62);
  EXPECT_EQ(DescribeRedundancy(report), "unknown: counted 1m02s ago");
  report.set_incomplete_cause("the copies of 40 nodes are being scanned");
  EXPECT_EQ(DescribeRedundancy(report), "unknown: the copies of 40 nodes are being scanned");
  EXPECT_THAT(DescribeBacklogs(report), ElementsAre(Pair("Repair", "unknown")));
  report.mutable_degraded()->set_stripes(3);
  report.mutable_degraded()->set_missing_bytes(1);
  EXPECT_EQ(
      DescribeRedundancy(report),
      "0 blocks and 3 stripes degraded; maybe more: the copies of 40 nodes are being scanned");
}

TEST(RedundancyFormatTest, EachBacklogHasARateAndAnEta) {
  proto::RedundancyReport report = MakeCountedReport();
  report.mutable_drain()->set_remaining_bytes(120 << 20);
  report.mutable_drain()->set_bytes_per_second(1 << 20);
  report.mutable_drain()->set_eta_s(120);
  EXPECT_THAT(DescribeBacklogs(report),
              ElementsAre(Pair("Repair", "no backlog"),
                          Pair("Drain", "120.0 MiB to move at 1.0 MiB/s, about 2m00s")));
}

}  // namespace
}  // namespace stripeline
