#include "metadata/recovery.h"

#include "metadata/history.h"
#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

class RecoveryTest : public MetadataTest {
 protected:
  // As the writer does when a client's mark reveals a rollback.
  void Recover() {
    proto::HistoryMark mark;
    mark.set_branch_id(MakeId());
    mark.set_index(1);
    ASSERT_TRUE(RecordLoss(store_, 0, mark, MakeId()));
  }
};

TEST_F(RecoveryTest, RestoresOfOneBackupShareNoTopologyVersionOrEpoch) {
  constexpr uint64_t kChangeCount = 1000;
  std::set<uint64_t> versions;
  std::set<uint64_t> epochs;
  for (int restore_count = 0; restore_count < 10; ++restore_count) {
    BufferedTransaction restored(store_);
    if (restore_count > 0) BeginRecovery(restored, MakeId());
    const proto::ClusterView view = ReadClusterView(restored, 0);
    for (uint64_t count = 0; count < kChangeCount; ++count) {
      ASSERT_TRUE(versions.insert(view.cluster().topology_version() + count).second);
      ASSERT_TRUE(epochs.insert(view.archiver().epoch() + count).second);
    }
  }
}

TEST_F(RecoveryTest, TheLeaderIsFencedAndItsSuccessorWaits) {
  const proto::LeaseRecord lease = Call(proto::GetLeaseRequest());
  Recover();
  EXPECT_TRUE(absl::IsPermissionDenied(state().CheckEpoch(lease.epoch())));
  proto::AcquireLeaseRequest request;
  request.set_holder_id(MakeId());
  request.set_duration_ms(1000);
  request.set_expired_revision(lease.revision());
  EXPECT_FALSE(Call(request).acquired());
}

TEST_F(RecoveryTest, ACommitRefusesACopyThatAnotherNodeSynced) {
  Recover();
  RestartNode(0);
  RestartNode(1);
  for (const NodeId answering_node : {0, 1}) {
    proto::CommitWriteRequest commit = OpenObject("key", {"payload"});
    commit.mutable_blocks(0)->mutable_copies(0)->set_incarnation(
        state().GetNode(answering_node)->incarnation());
    EXPECT_EQ(Try(commit).status().code(),
              answering_node == 0 ? absl::StatusCode::kOk : absl::StatusCode::kAborted);
  }
}

TEST_F(RecoveryTest, ANodeWithBlocksChangesItsRackOnlyIfItsRegistrationWasLost) {
  PutObject("key");
  proto::RegisterNodeRequest moved = MakeRegistration(0);
  moved.mutable_declaration()->set_rack_name(
      MakeRegistration(kNodeCount - 1).declaration().rack_name());
  const proto::NodeRecord node = *state().GetNode(0);
  proto::FoundDisk& disk = *moved.add_disks();
  disk.set_path(node.disks(0).path());
  disk.set_cluster_id(state().Get<proto::ClusterRecord>(kClusterKey).cluster_id());
  disk.set_incarnation(node.incarnation() + 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(moved).status()));
  Recover();
  disk.set_incarnation(node.incarnation());
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(moved).status()));
  disk.set_incarnation(node.incarnation() + 1);
  EXPECT_NE(Call(moved).node().rack_id(), node.rack_id());
}

}  // namespace
}  // namespace stripeline::metadata
