#include "meta/read_rate_table.h"

#include <gtest/gtest.h>

#include <numbers>

namespace stripeline {
namespace {

TEST(ReadRateTableTest, RatesAddUpAndDecay) {
  ReadRateTable table;
  table.AddRead(BlockId(1, 1), 600, 0);
  table.AddRead(BlockId(1, 1), 600, 0);
  EXPECT_DOUBLE_EQ(table.GetRate(BlockId(1, 1)), 2);
  table.AddRead(BlockId(1, 2), 600, 600'000);
  EXPECT_DOUBLE_EQ(table.GetRate(BlockId(1, 1)), 2 / std::numbers::e);
  EXPECT_EQ(table.GetRate(BlockId(1, 3)), 0);
}

TEST(ReadRateTableTest, PopularBlocksAreReadOftenAndFastAndAreTakenOnce) {
  ReadRateTable table;
  const auto read = [&](uint64_t number, uint64_t length, uint64_t read_count) {
    table.AddRead(BlockId(1, number), length * read_count, 0);
    table.NoteIfPopular(BlockId(1, number), length);
  };
  read(1, 600'000, 2);
  read(2, 6, 20);
  read(3, 600, 20);
  read(4, 600, 30);
  EXPECT_EQ(table.TakePopularBlocks(1, 10), (std::vector{BlockId(1, 4), BlockId(1, 3)}));
  EXPECT_TRUE(table.TakePopularBlocks(1, 10).empty());
}

TEST(ReadRateTableTest, ScanOfColdBlocksDoesNotEvictAHotOne) {
  ReadRateTable table(/*max_block_count=*/100);
  table.AddRead(BlockId(2, 0), 6000, 0);
  for (uint64_t number = 0; number < 1000; ++number) table.AddRead(BlockId(1, number), 600, 0);
  EXPECT_DOUBLE_EQ(table.GetRate(BlockId(2, 0)), 10);
  int known_count = 0;
  for (uint64_t number = 0; number < 1000; ++number) {
    if (table.GetRate(BlockId(1, number)) > 0) ++known_count;
  }
  EXPECT_LT(known_count, 100);
}

}  // namespace
}  // namespace stripeline
