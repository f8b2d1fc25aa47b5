#include "metadata/recovery.h"

#include <absl/strings/match.h>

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

class RackChangeTest : public RecoveryTest {
 protected:
  // Offers the disk of node 0, which has registered in `stored_rack` since the backup.
  proto::RegisterNodeRequest MakeRequest(const std::string& stored_rack,
                                         const std::string& declared_rack) {
    proto::RegisterNodeRequest request = MakeRegistration(0);
    request.mutable_declaration()->set_rack_name(declared_rack);
    const proto::NodeRecord node = *state().GetNode(0);
    proto::FoundDisk& disk = *request.add_disks();
    disk.set_path(node.disks(0).path());
    disk.set_cluster_id(state().Get<proto::ClusterRecord>(kClusterKey).cluster_id());
    disk.set_incarnation(node.incarnation() + 1);
    disk.set_rack_name(stored_rack);
    return request;
  }

  bool IsRefused(const proto::RegisterNodeRequest& request) {
    return absl::StrContains(Try(request).status().message(), "drain it before moving it");
  }

  const std::string rack_ = MakeRegistration(0).declaration().rack_name();
};

TEST_F(RackChangeTest, OnlyTheRackOnTheDisksIsAccepted) {
  PutObject("key");
  Recover();
  EXPECT_TRUE(IsRefused(MakeRequest(rack_, "other")));
  EXPECT_TRUE(IsRefused(MakeRequest("other", rack_)));
  EXPECT_TRUE(Try(MakeRequest("other", "other")).ok());
}

TEST_F(RackChangeTest, ASmallerIncarnationFromAnotherRestoreTakesPrecedence) {
  PutObject("key");
  Recover();
  Recover();
  RestartNode(0);
  const uint64_t recorded_incarnation = state().GetNode(0)->incarnation();
  const auto is_move_refused = [&](uint64_t disk_incarnation) {
    proto::RegisterNodeRequest request = MakeRequest("other", "other");
    request.mutable_disks(0)->set_incarnation(disk_incarnation);
    return IsRefused(request);
  };
  constexpr uint64_t kOtherRestoreIncarnation = (uint64_t{1} << 32U) + 1;
  dead_nodes_.insert(0);
  EXPECT_TRUE(is_move_refused(kOtherRestoreIncarnation));  // The record postdates every restore.
  Recover();
  EXPECT_TRUE(is_move_refused(1));
  EXPECT_TRUE(is_move_refused(recorded_incarnation - 1));
  EXPECT_FALSE(is_move_refused(kOtherRestoreIncarnation));
  EXPECT_EQ(state().GetNode(0)->declaration().rack_name(), "other");
}

TEST_F(RackChangeTest, ARefusedDiskIsIgnored) {
  PutObject("key");
  Recover();
  proto::RegisterNodeRequest request = MakeRequest(rack_, "other");
  proto::FoundDisk& foreign = *request.add_disks();
  foreign.set_path("/foreign");
  foreign.set_disk_id(MakeId());
  foreign.set_cluster_id(MakeId());
  foreign.set_incarnation(1000);
  foreign.set_rack_name("other");
  foreign.set_is_empty(true);
  EXPECT_TRUE(IsRefused(request));
}

TEST_F(RackChangeTest, ANodeThatWasDrainedSinceTheBackupMoves) {
  PutObject("key");
  Recover();
  proto::RegisterNodeRequest request = MakeRequest(rack_, "other");
  request.mutable_disks(0)->set_is_empty(true);
  EXPECT_TRUE(Try(request).ok());
}

TEST_F(RackChangeTest, UnrecordedPiecesPreventAMoveUntilTheFreezeEnds) {
  Recover();
  EXPECT_TRUE(IsRefused(MakeRequest(rack_, "other")));
  for (const proto::NodeMode mode : {proto::NODE_DRAINING, proto::NODE_DRAINED}) {
    proto::SetNodeModeRequest drain;
    drain.set_mode(mode);
    Call(drain);
  }
  EXPECT_TRUE(IsRefused(MakeRequest(rack_, "other")));
  store_.Delete(std::string(kDeletesFrozenKey));
  EXPECT_TRUE(Try(MakeRequest(rack_, "other")).ok());
}

}  // namespace
}  // namespace stripeline::metadata
