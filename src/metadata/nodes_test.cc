#include "base/version.h"
#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

// Freezes deletes as a forced recovery does, and returns the request that fsck would then send.
proto::UnfreezeDeletesRequest FreezeDeletes(KeyValueTransaction& store, std::string freeze_id) {
  store.Put(std::string(kDeletesFrozenKey), std::move(freeze_id));
  proto::UnfreezeDeletesRequest request;
  request.set_freeze_id(ReadClusterView(store, 0).cluster().delete_freeze_id());
  return request;
}

using NodesTest = MetadataTest;

TEST_F(NodesTest, ARestartKeepsTheIdAndStartsAnUnreconciledIncarnation) {
  const proto::ReconcileNodeRequest old_reconcile = MakeReconcile(5);
  const proto::NodeRecord node = Call(MakeRegistration(5)).node();
  EXPECT_EQ(node.node_id(), 5);
  EXPECT_EQ(node.rack_id(), 1);
  EXPECT_EQ(node.incarnation(), 2);
  EXPECT_FALSE(node.reconciled());
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(old_reconcile).status()));
}

TEST_F(NodesTest, RefusesTheDiskOfAnotherClusterOrNode) {
  proto::RegisterNodeRequest request = MakeRegistration(5);
  proto::FoundDisk& disk = *request.add_disks();
  disk.set_incarnation(1);
  disk.set_node_id(5);
  disk.set_cluster_id(MakeId());
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(request).status()));
  disk.set_cluster_id(ReadClusterView(store_, 0).cluster().cluster_id());
  EXPECT_TRUE(Try(request).ok());
  disk.set_node_id(6);
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(request).status()));
}

TEST_F(NodesTest, ANodeWithBlocksCannotChangeRackOrBeDrained) {
  PutObject("key");
  proto::RegisterNodeRequest move = MakeRegistration(0);
  move.mutable_declaration()->set_rack_name("r1");
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(move).status()));
  proto::SetNodeModeRequest mode;
  mode.set_mode(proto::NODE_DRAINING);
  Call(mode);
  mode.set_mode(proto::NODE_DRAINED);
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(mode).status()));

  const proto::CommitWriteRequest late_write = OpenObject("late", {"data"});
  DeleteObject("key");
  Call(mode);
  EXPECT_TRUE(absl::IsAborted(Try(late_write).status()));
  EXPECT_EQ(Call(move).node().rack_id(), 1);
}

TEST_F(NodesTest, ReconcileTombstonesOnlyFilesThatNothingLists) {
  const proto::BlockRecord block = PutObject("key");
  const proto::CommitWriteRequest open_write = OpenObject("open", {"data"});
  proto::OpenAttemptsRequest reserve;
  reserve.set_epoch(kEpoch);
  reserve.add_attempts()->set_attempt_id(MakeId());
  reserve.mutable_attempts(0)->add_reserved_copy_ids(MakeId());
  Call(reserve);

  const std::string garbage_id = MakeId();
  proto::ReconcileNodeRequest request = MakeReconcile(0);
  request.add_unknown_copy_ids(block.copies(0).copy_id());
  request.add_unknown_copy_ids(open_write.blocks(0).copies(0).copy_id());
  request.add_unknown_copy_ids(reserve.attempts(0).reserved_copy_ids(0));
  request.add_unknown_copy_ids(garbage_id);
  Call(request);
  const proto::ListCopiesResponse tombstones = Call(proto::ListTombstonesRequest());
  ASSERT_EQ(tombstones.copies_size(), 1);
  EXPECT_EQ(tombstones.copies(0).copy_id(), garbage_id);

  proto::AbortAttemptsRequest abort;
  abort.add_attempt_ids(reserve.attempts(0).attempt_id());
  EXPECT_EQ(Call(abort).results(0).tombstones_size(), 1);
}

TEST_F(NodesTest, AMissingCopyIsQueuedForRepairAndNotDeleted) {
  const proto::BlockRecord block = PutObject("key");
  proto::ReconcileNodeRequest request = MakeReconcile(0);
  request.add_missing_copy_ids(block.copies(0).copy_id());
  Call(request);
  EXPECT_EQ(Call(proto::ListDamagedBlocksRequest()).blocks(0).block_id(), block.block_id());
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
}

TEST_F(NodesTest, WhileDeletesAreFrozenNoFileIsHandedOutForDeletion) {
  const proto::UnfreezeDeletesRequest unfreeze = FreezeDeletes(store_, MakeId());
  CommitStripe(/*reclaim_spares=*/true);
  PutObject("key");
  DeleteObject("key");
  proto::ReconcileNodeRequest reconcile = MakeReconcile(0);
  reconcile.add_unknown_copy_ids(MakeId());
  Call(reconcile);
  EXPECT_EQ(GetSpace().spare_copy_count(), 20);
  EXPECT_EQ(Call(proto::ListTombstonesRequest()).copies_size(), 0);
  Call(unfreeze);
  EXPECT_EQ(Call(proto::ListTombstonesRequest()).copies_size(), 3);
}

TEST_F(NodesTest, UnfreezeEndsOnlyTheFreezeThatItNames) {
  const proto::UnfreezeDeletesRequest first = FreezeDeletes(store_, MakeId());
  const proto::UnfreezeDeletesRequest second = FreezeDeletes(store_, MakeId());
  Call(first);
  Call(proto::UnfreezeDeletesRequest());
  EXPECT_TRUE(state().AreDeletesFrozen());
  Call(second);
  Call(second);
  EXPECT_FALSE(state().AreDeletesFrozen());

  // A retry that arrives after the next recovery.
  FreezeDeletes(store_, MakeId());
  Call(second);
  EXPECT_TRUE(state().AreDeletesFrozen());
}

TEST_F(NodesTest, AFreezeStoredWithoutAnIdCanBeEnded) {
  const proto::UnfreezeDeletesRequest unfreeze = FreezeDeletes(store_, "");
  EXPECT_TRUE(ReadClusterView(store_, 0).cluster().deletes_frozen());
  Call(unfreeze);
  EXPECT_FALSE(ReadClusterView(store_, 0).cluster().deletes_frozen());
}

TEST_F(NodesTest, TombstoneListingSkipsNodesAndLimitsEach) {
  for (int index = 0; index < 3; ++index) PutObject("key");
  proto::ListTombstonesRequest request;
  request.add_skipped_node_ids(4);
  EXPECT_EQ(Call(request).copies_size(), 4);
  request.set_per_node_limit(1);
  const proto::ListCopiesResponse page = Call(request);
  ASSERT_EQ(page.copies_size(), 2);
  EXPECT_EQ(page.copies(1).node_id(), 8);
}

TEST_F(NodesTest, TheLeaseChangesHandsOnlyAtAnExpiredRevisionOrAfterARelease) {
  const proto::LeaseRecord first = Call(proto::GetLeaseRequest());
  proto::AcquireLeaseRequest renewal;
  renewal.set_holder_id(first.holder_id());
  renewal.set_duration_ms(4000);
  proto::AcquireLeaseRequest takeover = renewal;
  takeover.set_holder_id(MakeId());
  EXPECT_FALSE(Call(takeover).acquired());
  takeover.set_expired_revision(first.revision());
  const uint64_t renewed_revision = Call(renewal).lease().revision();
  EXPECT_FALSE(Call(takeover).acquired());
  takeover.set_expired_revision(renewed_revision);
  EXPECT_EQ(Call(takeover).lease().epoch(), 2);
  EXPECT_FALSE(Call(renewal).acquired());

  proto::ReleaseLeaseRequest release;
  release.set_epoch(2);
  Call(release);
  EXPECT_FALSE(Call(takeover).acquired());
  EXPECT_EQ(Call(renewal).lease().epoch(), 3);
}

TEST_F(NodesTest, RefusesALaterFormatVersion) {
  EXPECT_TRUE(CheckFormatVersion(store_).ok());
  proto::ClusterRecord cluster;
  cluster.set_format_version(kProtocolVersion + 1);
  store_.Put(std::string(kClusterKey), cluster.SerializeAsString());
  EXPECT_FALSE(CheckFormatVersion(store_).ok());
}

}  // namespace
}  // namespace stripeline::metadata
