#include "monitoring/drain_state.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

// One running node with two empty disks, while deletes are frozen.
class DrainStateTest : public testing::Test {
 protected:
  DrainStateTest() {
    view_.mutable_cluster()->set_deletes_frozen(true);
    node_.set_reconciled(true);
    status_.set_alive(true);
    status_.set_reported(true);
    for (int index = 0; index < 2; ++index) {
      node_.add_disks();
      status_.mutable_load()->add_disks();
    }
  }

  bool MayHoldFiles(DiskIndex disk) const { return MayHoldUnindexedFiles(view_, 0, disk); }

  proto::ClusterView view_;
  proto::NodeRecord& node_ = *view_.add_nodes();
  proto::NodeStatus& status_ = *view_.add_statuses();
};

TEST_F(DrainStateTest, FilesCountOnlyWhileDeletesAreFrozen) {
  EXPECT_FALSE(MayHoldFiles(kAnyDisk));
  status_.mutable_load()->mutable_disks(1)->set_copy_count(1);
  EXPECT_TRUE(MayHoldFiles(kAnyDisk));
  EXPECT_FALSE(MayHoldFiles(0));
  EXPECT_TRUE(MayHoldFiles(1));
  view_.mutable_cluster()->set_deletes_frozen(false);
  EXPECT_FALSE(MayHoldFiles(kAnyDisk));
  EXPECT_FALSE(MayHoldFiles(1));
}

TEST_F(DrainStateTest, ALoadWithoutDisksUsesTheNodeCount) {
  status_.mutable_load()->clear_disks();
  EXPECT_FALSE(MayHoldFiles(0));
  status_.mutable_load()->set_copy_count(1);
  EXPECT_TRUE(MayHoldFiles(0));
}

TEST_F(DrainStateTest, AnAbsentDiskCountsUntilItIsRetired) {
  status_.mutable_load()->mutable_disks(1)->set_state(proto::DISK_ABSENT);
  EXPECT_TRUE(MayHoldFiles(kAnyDisk));
  EXPECT_TRUE(MayHoldFiles(1));
  node_.mutable_disks(1)->set_mode(proto::DISK_RETIRED);
  EXPECT_FALSE(MayHoldFiles(kAnyDisk));
  EXPECT_FALSE(MayHoldFiles(1));
}

TEST_F(DrainStateTest, ANodeWithoutHeartbeatsIsNotKnownToBeEmpty) {
  status_.set_reported(false);
  EXPECT_TRUE(MayHoldFiles(0));
  status_.set_reported(true);
  status_.set_alive(false);
  EXPECT_TRUE(MayHoldFiles(0));
  node_.clear_disks();
  EXPECT_TRUE(MayHoldFiles(kAnyDisk));
}

}  // namespace
}  // namespace stripeline
