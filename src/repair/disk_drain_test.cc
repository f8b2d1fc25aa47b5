#include "repair/disk_drain.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripeline {
namespace {

proto::CopyRecord MakePendingCopy(const char* copy_id) {
  proto::CopyRecord copy;
  copy.set_copy_id(copy_id);
  return copy;
}

proto::CopyRecord MakeTombstone(DiskIndex index) {
  proto::CopyRecord copy;
  copy.set_block_id("block");
  copy.set_disk_index(index);
  return copy;
}

bool ScanCopies(DiskDrain& drain, const std::vector<proto::CopyRecord>& copies) {
  drain.StartScan();
  for (const proto::CopyRecord& copy : copies) drain.AddCopy(copy);
  return drain.FinishScan();
}

TEST(DiskDrainTest, WaitsForTheDeletesOfItsOwnDiskOnly) {
  DiskDrain drain(1);
  EXPECT_TRUE(ScanCopies(drain, {MakeTombstone(1), MakeTombstone(0)}));
  EXPECT_FALSE(ScanCopies(drain, {MakeTombstone(0)}));
}

TEST(DiskDrainTest, WaitsForEarlierWritesButNotForLaterOnes) {
  DiskDrain drain(0);
  EXPECT_TRUE(ScanCopies(drain, {MakePendingCopy("a"), MakePendingCopy("b")}));
  drain.StartScan();  // A scan that fails before its first page.
  EXPECT_TRUE(ScanCopies(drain, {MakePendingCopy("b"), MakePendingCopy("c")}));
  EXPECT_FALSE(ScanCopies(drain, {MakePendingCopy("c"), MakePendingCopy("d")}));
}

}  // namespace
}  // namespace stripeline
