#include "maintenance/scrub_batch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"

namespace stripeline {
namespace {

using testing::ElementsAre;

std::vector<ExpectedCopy> MakeCopies(const std::vector<DiskIndex>& disks, uint64_t length) {
  std::vector<ExpectedCopy> copies;
  for (const DiskIndex disk : disks) {
    proto::SourceCopy& source = copies.emplace_back().source;
    source.set_disk_index(disk);
    source.set_length(length);
  }
  return copies;
}

TEST(ScrubBatchTest, ReadsEachDiskAtTheRate) {
  const auto choice = ChooseScrubBatch(MakeCopies({0, 0, 1, 2, 1}, 64 * kMiB),
                                       {.disk_bytes_per_s = 8 * kMiB, .copy_interval = 1ms});
  EXPECT_THAT(choice.is_chosen, ElementsAre(true, false, true, true, false));
  EXPECT_EQ(choice.delay, 8s);
}

TEST(ScrubBatchTest, JoinsSmallCopies) {
  const auto choice =
      ChooseScrubBatch(MakeCopies({0, 0, 0, 1}, 4 * kMiB), {.disk_bytes_per_s = 8 * kMiB});
  EXPECT_THAT(choice.is_chosen, ElementsAre(true, true, false, true));
  EXPECT_EQ(choice.delay, 1s);
}

TEST(ScrubBatchTest, SpreadsFewCopiesOverTheInterval) {
  const auto choice = ChooseScrubBatch(MakeCopies({0, 1, 2}, 64 * kMiB),
                                       {.disk_bytes_per_s = 8 * kMiB, .copy_interval = 1min});
  EXPECT_THAT(choice.is_chosen, ElementsAre(true, false, false));
  EXPECT_EQ(choice.delay, 1min);
}

}  // namespace
}  // namespace stripeline
