#include "metadata/disk_state.h"
#include "metadata/metadata_test_support.h"
#include "metadata/packed_block_test_support.h"

namespace stripeline::metadata {
namespace {

using testing::HasSubstr;

// Node 0 has opened its one disk under generation 1.
class CopyHolderTest : public MetadataTest {
 protected:
  CopyHolderTest() { OpenDisk(0, 1); }

  void OpenDisk(NodeId node, uint32_t generation) {
    proto::AttachDisksRequest request;
    request.set_node_id(node);
    request.set_incarnation(state().GetNode(node)->incarnation());
    request.add_disks()->set_generation(generation);
    EXPECT_EQ(Call(request).decisions(0).refusal(), "");
  }

  absl::Status SetDiskMode(NodeId node, proto::DiskMode mode) {
    proto::ChangeDisksRequest request;
    request.set_node_id(node);
    request.add_disk_indexes(0);
    request.set_mode(mode);
    return Try(request).status();
  }

  absl::Status DrainDisk(NodeId node) {
    RETURN_IF_ERROR(SetDiskMode(node, proto::DISK_DRAINING));
    return SetDiskMode(node, proto::DISK_DRAINED);
  }

  void ReplaceDisk(NodeId node) {
    environment_.is_disk_serving = [node](NodeId other, DiskIndex) { return other != node; };
    proto::NodeStatus failed = environment_.get_node_status(node);
    failed.mutable_load()->add_disks()->set_state(proto::DISK_FAILED);
    const auto get_status =
        std::exchange(environment_.get_node_status, [&](NodeId) { return failed; });
    EXPECT_TRUE(SetDiskMode(node, proto::DISK_RETIRED).ok());
    environment_.get_node_status = get_status;
  }

  // Returns the status of node 0, which the test may change.
  proto::NodeStatus& OverrideNodeStatus() {
    const proto::NodeStatus healthy = environment_.get_node_status(0);
    const auto status = std::make_shared<proto::NodeStatus>(healthy);
    environment_.get_node_status = [=](NodeId node) { return node == 0 ? *status : healthy; };
    return *status;
  }

  proto::DiskRecord GetDisk(NodeId node) const { return state().GetNode(node)->disks(0); }

  // Returns the commit of a block whose first copy node 0 has synced under generation 1.
  proto::CommitWriteRequest SyncBlock() {
    proto::CommitWriteRequest commit = OpenObject("key", {"data"});
    commit.mutable_blocks(0)->mutable_copies(0)->set_disk_generation(1);
    return commit;
  }

  void ConfirmCopy(const proto::CommitWriteRequest& commit, uint32_t generation, uint64_t length,
                   DiskIndex disk_index = 0) {
    proto::ReconcileNodeRequest request = MakeReconcile(0);
    request.add_present_pending_copy_ids(commit.blocks(0).copies(0).copy_id());
    request.add_present_pending_lengths(length);
    request.add_present_pending_disks()->set_generation(generation);
    request.mutable_present_pending_disks(0)->set_disk_index(disk_index);
    Call(request);
  }

  // Returns the offer, by node 20, of a file that a block needs.
  proto::OfferFilesRequest MakeOffer() {
    const proto::BlockRecord block = PutObject("key");
    ReportBadCopy(0, block.copies(0).copy_id());
    proto::OfferFilesRequest request;
    request.set_node_id(20);
    request.set_incarnation(1);
    *request.add_files() = MakeReport(block, 20, MakeId());
    return request;
  }
};

TEST_F(CopyHolderTest, AWriteOnAReopenedDiskNeedsAConfirmationFromThatGeneration) {
  const proto::CommitWriteRequest commit = SyncBlock();
  ConfirmCopy(commit, /*generation=*/1, /*length=*/4);
  OpenDisk(0, 2);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  ConfirmCopy(commit, /*generation=*/2, /*length=*/3);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  ConfirmCopy(commit, /*generation=*/2, /*length=*/4, /*disk_index=*/1);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  ConfirmCopy(commit, /*generation=*/2, /*length=*/4);
  EXPECT_EQ(Call(commit).outcome(), proto::OBJECT_OK);
}

TEST_F(CopyHolderTest, OnlyARestartLowersTheGeneration) {
  OpenDisk(0, 3);
  OpenDisk(0, 2);
  EXPECT_EQ(GetDisk(0).generation(), 3);
  RestartNode(0);
  EXPECT_EQ(Call(SyncBlock()).outcome(), proto::OBJECT_OK);
}

TEST_F(CopyHolderTest, AGatewayOfAnEarlierReleaseStillWritesToAReopenedDisk) {
  OpenDisk(0, 2);
  EXPECT_EQ(Call(OpenObject("key", {"data"})).outcome(), proto::OBJECT_OK);
}

TEST_F(CopyHolderTest, AWriteDoesNotCommitOnADrainedOrRetiredDisk) {
  const proto::CommitWriteRequest commit = SyncBlock();
  ConfirmCopy(commit, /*generation=*/1, /*length=*/4);
  ASSERT_TRUE(DrainDisk(0).ok());
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  ReplaceDisk(0);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
}

TEST_F(CopyHolderTest, AppendsDoNotCommitOnAReopenedDisk) {
  TestPackedBlock committed(SyncBlock());
  TestPackedBlock uncommitted(SyncBlock());
  EXPECT_EQ(Call(committed.Append({{"a", "1"}})).refused_block_ids_size(), 0);
  OpenDisk(0, 2);
  EXPECT_EQ(Call(committed.Append({{"b", "2"}})).refused_block_ids_size(), 1);
  EXPECT_EQ(Call(uncommitted.Append({{"c", "3"}})).refused_block_ids_size(), 1);
}

TEST_F(CopyHolderTest, AStripeDoesNotCommitWithAParityOnAReopenedDisk) {
  proto::CommitStripesRequest request = PrepareStripe();
  proto::VerifiedCopy& parity = *request.mutable_stripes(0)->mutable_pieces(13);
  parity.set_disk_generation(1);
  OpenDisk(parity.node_id(), 2);
  EXPECT_THAT(Call(request).results(0).cause(), HasSubstr("was reopened"));
  EXPECT_EQ(GetSpace().stripe_count(), 0);
}

TEST_F(CopyHolderTest, ADiskWithACopyIsNotDrained) {
  PutObject("key");
  EXPECT_TRUE(absl::IsFailedPrecondition(DrainDisk(0)));
  DeleteObject("key");
  EXPECT_TRUE(DrainDisk(0).ok());
  EXPECT_TRUE(SetDiskMode(0, proto::DISK_RETIRED).ok());
}

TEST_F(CopyHolderTest, ADrainedDiskThatAnEarlierReleaseGaveACopyIsDrainedAgain) {
  const proto::BlockRecord block = PutObject("key");
  proto::NodeRecord node = state().GetNode(0).value();
  node.mutable_disks(0)->set_mode(proto::DISK_DRAINED);
  store_.Put(MakeKey(Table::kNode, node.node_id()), node.SerializeAsString());
  EXPECT_TRUE(absl::IsAborted(SetDiskMode(0, proto::DISK_RETIRED)));
  proto::ReconcileNodeRequest reconcile = MakeReconcile(0);
  reconcile.add_moved_copies()->set_copy_id(block.copies(0).copy_id());
  Call(reconcile);
  EXPECT_EQ(GetDisk(0).mode(), proto::DISK_DRAINING);
}

TEST_F(CopyHolderTest, ADiskIsNotRemovedAsEmptyWhileDeletesAreFrozen) {
  ASSERT_TRUE(DrainDisk(0).ok());
  store_.Put(std::string(kDeletesFrozenKey), "freeze");
  EXPECT_TRUE(absl::IsFailedPrecondition(SetDiskMode(0, proto::DISK_RETIRED)));
}

TEST_F(CopyHolderTest, AnAdoptionResumesTheDrain) {
  ASSERT_TRUE(DrainDisk(20).ok());
  EXPECT_EQ(Call(MakeOffer()).adopted_count(), 1);
  EXPECT_EQ(GetDisk(20).mode(), proto::DISK_DRAINING);
}

TEST_F(CopyHolderTest, NoFileIsAdoptedFromAReopenedUnknownOrRetiredDisk) {
  proto::OfferFilesRequest offer = MakeOffer();
  proto::VerifiedCopy& file = *offer.mutable_files(0);
  OpenDisk(20, 2);
  file.set_disk_generation(1);
  EXPECT_TRUE(absl::IsAborted(Try(offer).status()));
  file.set_disk_generation(2);
  file.set_disk_index(1000);
  EXPECT_TRUE(absl::IsAborted(Try(offer).status()));
  file.set_disk_index(0);
  ReplaceDisk(20);
  EXPECT_TRUE(absl::IsAborted(Try(offer).status()));
}

TEST_F(CopyHolderTest, ARetiredDiskMayHoldLiveCopiesUntilAReconcileHasCoveredIt) {
  ReplaceDisk(0);
  proto::ReconcileNodeRequest reconcile = MakeReconcile(0);
  Call(reconcile);
  EXPECT_TRUE(MayHoldLiveCopies(GetDisk(0)));
  reconcile.add_retired_disk_indexes(0);
  Call(reconcile);
  EXPECT_FALSE(MayHoldLiveCopies(GetDisk(0)));
}

TEST_F(CopyHolderTest, APartDoesNotCommitOnADeadNodeOrFailedDisk) {
  proto::CreateUploadRequest upload;
  upload.set_bucket(kBucket);
  upload.set_key("key");
  upload.set_upload_id(MakeId());
  Call(upload);
  proto::CommitWriteRequest commit = SyncBlock();
  commit.set_upload_id(upload.upload_id());
  commit.set_part_number(1);
  proto::NodeStatus& status = OverrideNodeStatus();
  status.set_alive(false);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  status.set_alive(true);
  proto::DiskLoad& disk = *status.mutable_load()->add_disks();
  for (const auto state : {proto::DISK_FAILED, proto::DISK_ABSENT, proto::DISK_STALLED}) {
    disk.set_state(state);
    EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  }
  disk.set_state(proto::DISK_SERVING);
  EXPECT_EQ(Call(commit).outcome(), proto::OBJECT_OK);
}

TEST_F(CopyHolderTest, AppendsDoNotCommitOnADeadNode) {
  TestPackedBlock committed(SyncBlock());
  TestPackedBlock uncommitted(SyncBlock());
  Call(committed.Append({{"a", "1"}}));
  OverrideNodeStatus().set_alive(false);
  EXPECT_EQ(Call(committed.Append({{"b", "2"}})).refused_block_ids_size(), 1);
  EXPECT_EQ(Call(uncommitted.Append({{"c", "3"}})).refused_block_ids_size(), 1);
  EXPECT_EQ(GetSpace().object_count(), 1);
}

TEST_F(CopyHolderTest, ANewWriterDefersCommitsUntilTheHoldersHaveReported) {
  const proto::CommitWriteRequest commit = SyncBlock();
  const auto append = TestPackedBlock(SyncBlock()).Append({{"a", "1"}});
  // Only its dedicated block is on node 0.
  auto remainder = TestPackedBlock(OpenObject("", {"x"}, /*first_node=*/1)).Append({{"b", "2"}});
  remainder.mutable_writes(0)->MergeFrom(OpenObject("b", {"data"}));
  proto::NodeStatus& status = OverrideNodeStatus();
  status.set_reported(false);
  EXPECT_TRUE(absl::IsUnavailable(Try(commit).status()));
  EXPECT_TRUE(absl::IsUnavailable(Try(append).status()));
  EXPECT_TRUE(absl::IsUnavailable(Try(remainder).status()));
  status.set_reported(true);
  Call(commit);
  Call(append);
  Call(remainder);
  EXPECT_EQ(GetSpace().object_count(), 3);
}

}  // namespace
}  // namespace stripeline::metadata
