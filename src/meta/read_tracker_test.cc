#include "meta/read_tracker.h"

#include <gtest/gtest.h>

#include "metadata/reader.h"

namespace stripeline {
namespace {

using metadata::ParseRecord;

class ReadTrackerTest : public testing::Test {
 protected:
  // Returns what the writer would store.
  std::string ReportRead(BlockId block_id, bool is_covered) {
    proto::ReportReadsRequest report;
    proto::ReportReadsRequest::Read& read = *report.add_reads();
    read.set_block_id(block_id.ToBytes());
    read.set_read_bytes(6000);
    read.set_is_covered(is_covered);
    proto::MetaRequest envelope;
    envelope.set_body(report.SerializeAsString());
    return loop_.Run(tracker_.RecordRates(envelope)).value();
  }

  proto::SelectColdBlocksResponse SelectBlocks() {
    proto::SelectColdBlocksResponse page;
    for (const uint64_t number : {1, 2}) {
      page.add_blocks()->mutable_block()->set_block_id(BlockId(1, number).ToBytes());
    }
    return ParseRecord<proto::SelectColdBlocksResponse>(
        loop_.Run(tracker_.AddReadRates(page.SerializeAsString(), pool_)));
  }

  Task<ReadTracker::Result> CallWriter(proto::MetaRequest request) {
    if (!has_writer_) co_return absl::UnavailableError("knows no metadata writer");
    co_return co_await tracker_.GetReadRates(request);
  }

  EventLoop loop_;
  BlockingPool pool_{1};
  bool has_writer_ = true;
  ReadTracker tracker_{std::bind_front(&ReadTrackerTest::CallWriter, this)};
};

TEST_F(ReadTrackerTest, CoveredReadNeedsNoTransactionButCountsForTheRate) {
  EXPECT_EQ(ReportRead(BlockId(1, 2), /*is_covered=*/true), "");
  EXPECT_NE(ReportRead(BlockId(1, 3), /*is_covered=*/false), "");
  const proto::SelectColdBlocksResponse page = SelectBlocks();
  EXPECT_EQ(page.blocks(0).read_bytes_per_second(), 0);
  EXPECT_GT(page.blocks(1).read_bytes_per_second(), 0);
}

TEST_F(ReadTrackerTest, SelectionContinuesWithoutTheWritersRates) {
  has_writer_ = false;
  EXPECT_EQ(SelectBlocks().blocks_size(), 2);
}

}  // namespace
}  // namespace stripeline
