#include "client/pending_reads.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

constexpr int64_t kNowUnixMs = 1000;

class PendingReadsTest : public testing::Test {
 protected:
  static proto::BlockRecord MakeBlock(uint64_t number, int64_t read_until_unix_ms = 0) {
    proto::BlockRecord block;
    block.set_block_id(BlockId(1, number).ToBytes());
    block.set_read_until_unix_ms(read_until_unix_ms);
    return block;
  }

  // Returns the delivered reports as one.
  proto::ReportReadsRequest Flush(int failure_count = 0) {
    proto::ReportReadsRequest delivered;
    loop_.Run(reads_.Flush([&](proto::ReportReadsRequest report) -> Task<absl::Status> {
      if (failure_count-- > 0) co_return absl::UnavailableError("no writer");
      delivered.MergeFrom(report);
      co_return absl::OkStatus();
    }));
    return delivered;
  }

  EventLoop loop_;
  PendingReads reads_{/*max_block_count=*/3};
};

TEST_F(PendingReadsTest, OverflowOfUncoveredReadsIsReportedOnce) {
  for (uint64_t number = 0; number < 4; ++number) reads_.AddRead(MakeBlock(number), 1, kNowUnixMs);
  const proto::ReportReadsRequest report = Flush(/*failure_count=*/1);
  EXPECT_EQ(report.reads_size(), 3);
  EXPECT_TRUE(report.has_lost_reads());
  EXPECT_FALSE(Flush().has_lost_reads());
}

TEST_F(PendingReadsTest, CoveredAndRepeatedReadsDisplaceNoUncoveredOne) {
  for (uint64_t number = 10; number < 20; ++number) {
    reads_.AddRead(MakeBlock(number, kNowUnixMs), 1, kNowUnixMs);
  }
  for (uint64_t number = 0; number < 9; ++number) {
    reads_.AddRead(MakeBlock(number % 3, kNowUnixMs - 1), 5, kNowUnixMs);
  }
  const proto::ReportReadsRequest report = Flush();
  EXPECT_FALSE(report.has_lost_reads());
  ASSERT_EQ(report.reads_size(), 6);
  for (const auto& read : report.reads()) EXPECT_EQ(read.read_bytes(), read.is_covered() ? 1 : 15);
}

TEST_F(PendingReadsTest, ArchivedBlocksCountOnlyForRatesAndCoveredLookupsNotAtAll) {
  proto::BlockRecord archived = MakeBlock(1);
  archived.set_stripe_id("stripe");
  archived.set_length(7);
  reads_.AddRead(archived, 1, kNowUnixMs);
  const proto::ReportReadsRequest report = Flush();
  ASSERT_EQ(report.reads_size(), 1);
  EXPECT_TRUE(report.reads(0).is_covered());
  EXPECT_EQ(report.reads(0).archived_length(), 7);
  reads_.AddRead(archived, 0, kNowUnixMs);
  reads_.AddRead(MakeBlock(2, kNowUnixMs), 0, kNowUnixMs);
  EXPECT_EQ(Flush().reads_size(), 0);
}

}  // namespace
}  // namespace stripeline
