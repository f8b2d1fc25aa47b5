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

TEST(DiskSetTest, ACopyThatFitsNowhereAvoidsAFullDisk) {
  const TemporaryDirectory directory;
  DiskSet disks;
  disks.SetDisk(0, Disk::Open(directory.path() / "full", {.capacity_bytes = 1}).value(), true);
  disks.SetDisk(1, Disk::Open(directory.path() / "free", {.capacity_bytes = kGiB}).value(), true);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(disks.ChooseDisk(CopyId::Generate(), 2 * kGiB, SpaceClass::kCustomer)->index, 1);
  }
}

}  // namespace
}  // namespace stripeline
