#include "node/disk_set.h"

#include <gtest/gtest.h>

#include "tests/support/test_data.h"

namespace stripeline {
namespace {

TEST(DiskSetTest, BackgroundOutputGoesToTheDiskWithTheLeastPlannedBytes) {
  const TemporaryDirectory directory;
  DiskSet disks;
  for (const DiskIndex index : {0, 1}) {
    disks.SetDisk(
        index,
        Disk::Open(directory.path() / std::to_string(index), {.capacity_bytes = kGiB}).value(),
        true);
  }
  for (const DiskIndex busy_index : {0, 1, 0}) {
    const auto planned_bytes = disks.FindDisk(busy_index).value()->AddPlannedBytes(kMiB);
    for (int count = 0; count < 20; ++count) {
      EXPECT_NE(disks.ChooseDisk(CopyId::Generate(), kMiB, SpaceClass::kMaintenance)->index,
                busy_index);
    }
  }
}

}  // namespace
}  // namespace stripeline
