#include "store/disk_space.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

StoreUsage GetUsageOfEmptyDisk(uint64_t inode_count, uint64_t free_inode_count) {
  DiskSpace space;
  space.file_system.f_frsize = 4096;
  space.file_system.f_blocks = space.file_system.f_bavail = 1'000'000;
  space.file_system.f_files = inode_count;
  space.file_system.f_favail = free_inode_count;
  return space.GetUsage();
}

TEST(DiskSpaceTest, DiskWithoutFreeInodesIsFull) {
  EXPECT_EQ(GetUsageOfEmptyDisk(1000, 0).GetAvailableBytes(SpaceClass::kMaintenance), 0);
}

TEST(DiskSpaceTest, LastInodesAreReservedForMaintenance) {
  EXPECT_EQ(GetUsageOfEmptyDisk(1000, 100).free_bytes, 0);
  EXPECT_GT(GetUsageOfEmptyDisk(1000, 100).reserve_bytes, 0);
  EXPECT_GT(GetUsageOfEmptyDisk(1000, 101).free_bytes, 0);
}

TEST(DiskSpaceTest, MaintenanceLeavesOnlyTheLastPercent) {
  DiskSpace space;
  space.file_system.f_frsize = 4096;
  space.file_system.f_blocks = 10'000;
  space.file_system.f_bavail = 400;
  EXPECT_EQ(space.GetUsage().free_bytes, 0);
  EXPECT_EQ(space.GetUsage().reserve_bytes, 300 * 4096);
}

TEST(DiskSpaceTest, FileSystemWithoutInodeLimitHasFreeSpace) {
  EXPECT_GT(GetUsageOfEmptyDisk(0, 0).free_bytes, 0);
}

TEST(DiskSpaceTest, HalfOfTheFullReserveIsWithheldWhoeverFilledTheFileSystem) {
  DiskSpace space;
  space.file_system.f_frsize = 1;
  space.file_system.f_blocks = 10'000;
  space.file_system.f_bavail = 1100;
  EXPECT_EQ(space.GetUsage().withheld_bytes, 500);
  space.capacity_bytes = 1'000'000;
  EXPECT_EQ(space.GetUsage().withheld_bytes, 500);
  space.file_system.f_bavail = 300;
  EXPECT_EQ(space.GetUsage().withheld_bytes, 200);
  space.capacity_bytes = 1000;
  EXPECT_EQ(space.GetUsage().withheld_bytes, 50);
}

}  // namespace
}  // namespace stripeline
