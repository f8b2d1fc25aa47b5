#include "node/disk_identity.h"

#include <gtest/gtest.h>

#include "store/piece_store.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

TEST(DiskIdentityTest, IsSavedOnlyToTheDirectoryThatHoldsTheDisk) {
  const TemporaryDirectory directory;
  const fs::path path = directory.path() / "disk";
  fs::create_directory(path);
  const proto::FoundDisk disk = IdentifyDisk(path).value();
  EXPECT_TRUE(SaveDiskIdentity(disk).ok());

  fs::rename(path, directory.path() / "unmounted");
  fs::create_directory(path);
  EXPECT_TRUE(absl::IsNotFound(SaveDiskIdentity(disk)));
  EXPECT_TRUE(fs::is_empty(path));

  const proto::FoundDisk other = IdentifyDisk(path).value();
  EXPECT_TRUE(absl::IsNotFound(SaveDiskIdentity(disk)));
  EXPECT_TRUE(CheckDiskIdentity(other).ok());
}

TEST(DiskIdentityTest, ASnapshotWithTheSameIdentityIsNotTheOpenDirectory) {
  const TemporaryDirectory directory;
  const fs::path path = directory.path() / "disk";
  const auto store = PieceStore::Open(path, std::nullopt).value();
  fs::copy(path, directory.path() / "snapshot", fs::copy_options::recursive);
  EXPECT_TRUE(store->CheckDirectoryIsUnchanged().ok());
  fs::rename(path, directory.path() / "unmounted");
  fs::rename(directory.path() / "snapshot", path);
  EXPECT_TRUE(absl::IsNotFound(store->CheckDirectoryIsUnchanged()));
}

}  // namespace
}  // namespace stripeline
