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

TEST(DiskIdentityTest, TheNodeNameAppliesOnlyToTheNodeIdThatItWasSavedWith) {
  const TemporaryDirectory directory;
  const fs::path path = directory.path() / "disk";
  fs::create_directory(path);
  proto::FoundDisk disk = IdentifyDisk(path).value();
  disk.set_cluster_id(disk.disk_id());
  disk.set_node_id(1);
  ASSERT_TRUE(SaveDiskIdentity(disk).ok());
  fs::copy_file(path / "identity", directory.path() / "identity");
  disk.set_node_id(12);
  disk.set_node_name("server");
  ASSERT_TRUE(SaveDiskIdentity(disk).ok());
  EXPECT_EQ(IdentifyDisk(path)->node_name(), "server");
  fs::rename(directory.path() / "identity", path / "identity");
  EXPECT_EQ(IdentifyDisk(path)->node_name(), "");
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
