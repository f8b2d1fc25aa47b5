#include "gateway/storage/write_rate_table.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

class WriteRateTableTest : public testing::Test {
 protected:
  // Writes once a second for a long time, and returns the last result.
  bool WriteSteadily(int key, uint64_t bytes_per_window) {
    bool is_busy = false;
    for (int second = 0; second < 1000; ++second) {
      is_busy =
          table_.RecordWrite(key, bytes_per_window / 100, /*threshold_bytes=*/1000, now_ += 1s);
    }
    return is_busy;
  }

  WriteRateTable<int> table_{100s};
  TimePoint now_ = Clock::now();
};

TEST_F(WriteRateTableTest, AKeyChangesItsStateOnlyFarFromTheThreshold) {
  EXPECT_FALSE(WriteSteadily(1, 1900));
  EXPECT_TRUE(WriteSteadily(1, 2100));
  EXPECT_TRUE(WriteSteadily(1, 600));
  EXPECT_FALSE(WriteSteadily(1, 400));
}

TEST_F(WriteRateTableTest, IdleKeysAreForgotten) {
  EXPECT_TRUE(WriteSteadily(1, 5000));
  EXPECT_FALSE(WriteSteadily(2, 100));
  EXPECT_EQ(table_.key_count(), 1);
}

}  // namespace
}  // namespace stripeline::gateway
