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
