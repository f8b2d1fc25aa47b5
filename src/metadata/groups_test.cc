#include "metadata/groups.h"

#include "metadata/bucket_settings.h"
#include "metadata/history.h"
#include "metadata/metadata_test_support.h"
#include "metadata/ownership.h"
#include "metadata/policy.h"
#include "metadata/recovery.h"
#include "metadata/root_changes.h"
#include "metadata/root_copy.h"
#include "metadata/slots.h"
#include "proto/public_access.pb.h"

namespace stripeline::metadata {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr GroupId kGroup = 1;

// `store_` is group 1, and `root_` has the fixture's nodes, bucket and lease.
class GroupsTest : public MetadataTest {
 protected:
  GroupsTest() : root_(std::exchange(store_, {})) {
    proto::SlotMap map = MakeEvenSlotMap(2);
    // The tests write these keys to `store_`.
    for (const char key : std::string_view("ab0123456789")) {
      GetSlotValue(*map.mutable_groups(), GetKeySlot(kBucket, {&key, 1})) = kGroup;
    }
    root_.Put(std::string(kSlotMapKey), map.SerializeAsString());
    const auto is_even = [&](SlotIndex slot) { return GetSlotGroup(map, slot) == kRootGroup; };
    root_.Put(std::string(kOwnedSlotsKey), SlotSet::Select(is_even).Encode());
    root_.Put(std::string(kRootPositionKey), "");
    mark_.set_cluster_id("store");
    Sync();
    for (NodeId node = 0; node < kNodeCount; ++node) Reconcile(node);
  }

  template <typename Request>
  absl::StatusOr<MetaResponseOf<Request>> TryRoot(const Request& request) {
    std::swap(store_, root_);
    environment_.node_cache = {};
    auto response = Try(request);
    environment_.node_cache = {};
    std::swap(store_, root_);
    return response;
  }

  template <typename Request>
  void CallRoot(const Request& request) {
    EXPECT_EQ(TryRoot(request).status(), absl::OkStatus());
  }

  absl::StatusOr<proto::SyncGroupResponse> SyncOnce() {
    proto::SyncGroupRequest request = MakeSyncRequest(state(), kGroup);
    *request.mutable_mark() = mark_;
    *request.mutable_checked_mark() = checked_mark_;
    ASSIGN_OR_RETURN(proto::SyncGroupResponse response, TryRoot(request));
    Transaction transaction(store_, environment_, MakeId());
    RETURN_IF_ERROR(ApplySyncResponse(transaction, request, response).status());
    transaction.Finish();
    return response;
  }

  // Until neither side has anything left to send.
  void Sync() {
    for (int round = 0; round < 100; ++round) {
      const auto previous = std::pair(store_.entries(), root_.entries());
      ASSERT_EQ(SyncOnce().status(), absl::OkStatus());
      if (previous == std::pair(store_.entries(), root_.entries())) return;
    }
    FAIL() << "the sync does not converge";
  }

  void Reconcile(NodeId node) {
    proto::ReconcileNodeRequest request = MakeReconcile(node);
    request.add_compared_disks();
    Call(request);
  }

  void CreateBucket(const std::string& name) {
    proto::CreateBucketRequest request;
    request.set_bucket(name);
    CallRoot(request);
  }

  void SetMode(NodeId node, proto::NodeMode mode) {
    proto::SetNodeModeRequest request;
    request.set_node_id(node);
    request.set_mode(mode);
    CallRoot(request);
  }

  void Unfreeze() {
    proto::UnfreezeDeletesRequest request;
    request.set_freeze_id(root_.Get(kDeletesFrozenKey).value_or(""));
    CallRoot(request);
  }

  // Runs `request` as the service does.
  template <typename Request>
  absl::Status RunInGroup(const Request& request,
                          proto::RootCopyState root_copy = proto::ROOT_COPY_CURRENT) {
    proto::MetaRequest envelope = Wrap(request);
    envelope.set_group_id(kGroup);
    envelope.set_is_partitioned(true);
    envelope.set_root_copy(root_copy);
    return Run(envelope).status();
  }

  static std::string FindKey(const std::string& bucket, GroupId group) {
    std::string key = "k";
    while (GetKeySlot(bucket, key) % 2 != group) key += "k";
    return key;
  }

  Reader root() const { return Reader(root_); }

  MemoryKeyValueStore root_;
  proto::HistoryMark mark_;
  proto::HistoryMark checked_mark_;
};

TEST(SlotsTest, SpreadsSimilarKeysAndKeepsTheStoredHash) {
  std::array<int, 8> counts{};
  for (int index = 0; index < 80'000; ++index)
    ++counts.at(GetKeySlot("b", absl::StrCat(index)) % 8);
  EXPECT_THAT(counts, testing::Each(testing::AllOf(testing::Gt(9'500), testing::Lt(10'500))));
  // The CRC32C of "123456789" is 0xE3069283.
  EXPECT_EQ(GetKeySlot("1234", "56789"), (0xE3069283U * 0x9E3779B1U) >> 20U);
}

TEST_F(MetadataTest, AStoredClusterKeepsAllSlotsAndANewOneSharesThem) {
  InitializeGroups(store_, 4);
  EXPECT_THAT(ListDataGroups(state()), IsEmpty());
  EXPECT_EQ(state().GetOwnedSlots().size(), kSlotCount);

  proto::ClusterRecord cluster = state().Get<proto::ClusterRecord>(kClusterKey);
  cluster.clear_node_count();
  MemoryKeyValueStore empty;
  empty.Put(std::string(kClusterKey), cluster.SerializeAsString());
  InitializeGroups(empty, 4);
  InitializeGroups(empty, 8);
  EXPECT_THAT(ListDataGroups(Reader(empty)), testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(Reader(empty).GetOwnedSlots().size(), kSlotCount / 4);
}

TEST_F(GroupsTest, CopiesLargeTablesAndThenOnlyChanges) {
  for (int index = 0; index < 1200; ++index) {
    root_.Put(MakeKey(Table::kBucket, absl::StrCat("b", index)), "");
  }
  BeginRecovery(root_, MakeId());
  ASSERT_TRUE(SyncOnce()->has_more());
  EXPECT_TRUE(absl::IsUnavailable(CheckRootCopyIsUsable(state())));
  CreateBucket("a-during-the-copy");
  Sync();
  EXPECT_EQ(CheckRootCopyIsUsable(state()), absl::OkStatus());
  EXPECT_EQ(state().List<proto::BucketRecord>(MakeKey(Table::kBucket)).size(), 1202);
  CreateBucket("later");
  EXPECT_EQ(SyncOnce()->entries_size(), 1);
  EXPECT_EQ(SyncOnce()->entries_size(), 0);
}

TEST_F(GroupsTest, RefusesKeysAndFilesOfOtherGroups) {
  proto::LookupObjectRequest lookup;
  lookup.set_bucket(kBucket);
  lookup.set_key(FindKey(kBucket, kGroup));
  EXPECT_EQ(RunInGroup(lookup), absl::OkStatus());
  proto::DeleteObjectsRequest deletion;
  deletion.set_bucket(kBucket);
  deletion.add_keys(lookup.key());
  deletion.add_keys(FindKey(kBucket, kRootGroup));
  EXPECT_EQ(Call(deletion).outcome(), proto::OBJECT_MOVED);
  lookup.set_key(deletion.keys(1));
  EXPECT_EQ(Call(lookup).outcome(), proto::OBJECT_MOVED);

  environment_.group_id = kGroup;
  proto::ReconcileNodeRequest report = MakeReconcile(0);
  report.set_owner_group_id(kGroup);
  report.add_unknown_copy_ids(CopyId::Generate(kGroup).ToBytes());
  for (const GroupId other : {kRootGroup, GroupId{2}}) {
    proto::ReconcileNodeRequest wrong_report = report;
    wrong_report.add_unknown_copy_ids(CopyId::Generate(other).ToBytes());
    EXPECT_THAT(RunInGroup(wrong_report).message(), HasSubstr("not to group 1"));
  }
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  EXPECT_EQ(RunInGroup(report), absl::OkStatus());
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 1);

  proto::OpenWriteRequest open;
  open.set_write_id(WriteId::Generate(kGroup).ToBytes());
  open.add_copies()->set_copy_id(CopyId::Generate().ToBytes());
  EXPECT_THAT(RunInGroup(open).message(), HasSubstr("belongs to group 0"));
  EXPECT_TRUE(IsRootOnlyMethod("RegisterNodeRequest"));
  EXPECT_FALSE(IsRootOnlyMethod("ReconcileNodeRequest"));
}

TEST_F(GroupsTest, CatchesUpBeforeItReportsAnAbsentBucket) {
  proto::LookupObjectRequest lookup;
  lookup.set_bucket(kBucket);
  lookup.set_key(FindKey(kBucket, kGroup));
  EXPECT_EQ(RunInGroup(lookup, proto::ROOT_COPY_UNREACHABLE), absl::OkStatus());
  lookup.set_bucket("new");
  lookup.set_key(FindKey("new", kGroup));
  EXPECT_TRUE(IsStaleRootCopyError(RunInGroup(lookup, proto::ROOT_COPY_UNCHECKED)));
  EXPECT_TRUE(absl::IsUnavailable(RunInGroup(lookup, proto::ROOT_COPY_UNREACHABLE)));
  EXPECT_EQ(RunInGroup(lookup, proto::ROOT_COPY_CURRENT), absl::OkStatus());
}

TEST_F(GroupsTest, AnAbsentBucketDoesNotFailItsBatchWhileTheRootIsDown) {
  proto::LookupObjectsRequest lookups;
  proto::CommitAppendsRequest commits;
  for (const std::string bucket : {kBucket, "absent"}) {
    proto::LookupObjectRequest& lookup = *lookups.add_lookups();
    lookup.set_bucket(bucket);
    lookup.set_key(FindKey(bucket, kGroup));
    proto::CommitWriteRequest& write = *commits.add_writes();
    write.set_bucket(bucket);
    write.set_key(lookup.key());
  }
  EXPECT_EQ(RunInGroup(lookups, proto::ROOT_COPY_UNREACHABLE), absl::OkStatus());
  EXPECT_EQ(Call(lookups).results_size(), 1);
  EXPECT_EQ(RunInGroup(commits, proto::ROOT_COPY_UNREACHABLE), absl::OkStatus());
  EXPECT_EQ(GetSpace().object_count(), 1);
}

TEST_F(GroupsTest, ARecreatedBucketHasNoneOfTheEarlierUploads) {
  for (int index = 0; index < 2500; ++index)
    store_.Put(MakeUploadKey(kBucket, FindKey(kBucket, kGroup), MakeId()), "");
  proto::CloseBucketRequest closing;
  closing.set_bucket(kBucket);
  proto::DeleteBucketRequest deletion;
  deletion.set_bucket(kBucket);
  deletion.set_closing_id(TryRoot(closing)->conflict().closing_id());
  Sync();
  CallRoot(deletion);
  AdvanceTime(1s);
  CreateBucket(kBucket);
  ASSERT_TRUE(SyncOnce().ok());
  EXPECT_FALSE(state().HasBucket(kBucket));
  Sync();
  EXPECT_TRUE(state().HasBucket(kBucket));
  EXPECT_THAT(state().List<proto::UploadRecord>(MakeKey(Table::kUpload)), IsEmpty());
}

TEST_F(GroupsTest, ARevocationLagsUntilTheGroupHasAppliedIt) {
  proto::PutAccessKeyRequest request;
  request.mutable_key()->set_access_key("key");
  request.mutable_key()->set_revoked(true);
  CallRoot(request);
  const uint64_t number = GetRootPosition(root()).change_number();
  ASSERT_TRUE(SyncOnce().ok());
  EXPECT_THAT(ListLaggingGroups(root(), number), testing::ElementsAre(kGroup));
  ASSERT_TRUE(SyncOnce().ok());
  EXPECT_THAT(ListLaggingGroups(root(), number), IsEmpty());
  EXPECT_EQ(CheckSigner(state(), "key"), proto::OBJECT_SIGNER_REVOKED);
}

TEST_F(GroupsTest, CopiesOfARestartedNodeCountOnlyAfterThisGroupsReconcile) {
  const proto::BlockCopy copy = PutObject("a").copies(0);
  const auto is_available = [&] {
    return Transaction(store_, environment_, MakeId()).IsCopyAvailable(copy);
  };
  EXPECT_TRUE(is_available());
  CallRoot(MakeRegistration(0));
  Sync();
  CallRoot(MakeReconcile(0));
  Sync();
  EXPECT_FALSE(is_available());
  Call(MakeReconcile(0));
  EXPECT_FALSE(is_available()) << "the pass has left out the disk";
  Reconcile(0);
  EXPECT_TRUE(is_available());
  SetMode(0, proto::NODE_DRAINING);
  Sync();
  EXPECT_TRUE(is_available());
}

TEST_F(GroupsTest, ADrainEndsOnlyWhenEveryGroupAgrees) {
  const proto::CommitWriteRequest commit = OpenObject("a", {"payload"});
  SetMode(0, proto::NODE_DRAINING);
  SetMode(0, proto::NODE_DRAINED);
  EXPECT_EQ(root().GetNode(0)->mode(), proto::NODE_DRAINING);
  Call(commit);  // Before the group has seen the proposal.
  Sync();
  EXPECT_EQ(root().GetNode(0)->mode(), proto::NODE_DRAINING);

  DeleteObject("a");
  const proto::CommitWriteRequest late_commit = OpenObject("b", {"payload"});
  SetMode(0, proto::NODE_DRAINED);
  ASSERT_TRUE(SyncOnce().ok());
  EXPECT_THAT(Try(late_commit).status().message(), HasSubstr("is drained"));
  Sync();
  EXPECT_EQ(root().GetNode(0)->mode(), proto::NODE_DRAINED);
}

TEST_F(GroupsTest, ADiskDrainEndsOnlyWhenEveryGroupAgrees) {
  PutObject("a");
  proto::ChangeDisksRequest request;
  request.add_disk_indexes(0);
  for (const proto::DiskMode mode : {proto::DISK_DRAINING, proto::DISK_DRAINED}) {
    request.set_mode(mode);
    CallRoot(request);
    Sync();
    EXPECT_EQ(root().GetNode(0)->disks(0).mode(), proto::DISK_DRAINING);
  }
  DeleteObject("a");
  CallRoot(request);
  Sync();
  EXPECT_EQ(root().GetNode(0)->disks(0).mode(), proto::DISK_DRAINED);
}

TEST_F(GroupsTest, ANodeChangesItsRackOnlyAfterADrain) {
  PutObject("a");
  proto::RegisterNodeRequest request = MakeRegistration(0);
  request.mutable_declaration()->set_rack_name("r1");
  EXPECT_THAT(TryRoot(request).status().message(), HasSubstr("drain it before moving it"));
}

TEST_F(GroupsTest, ARestoredGroupFreezesTheClusterAndResumesADrain) {
  PutObject("a");
  const MemoryKeyValueStore backup = store_;
  DeleteObject("a");
  SetMode(0, proto::NODE_DRAINING);
  SetMode(0, proto::NODE_DRAINED);
  Sync();
  ASSERT_EQ(root().GetNode(0)->mode(), proto::NODE_DRAINED);

  store_ = backup;
  BeginRecovery(store_, MakeId());
  EXPECT_TRUE(absl::IsUnavailable(CheckRootCopyIsUsable(state())));
  Sync();
  EXPECT_EQ(CheckRootCopyIsUsable(state()), absl::OkStatus());
  EXPECT_TRUE(root().AreDeletesFrozen() && state().AreDeletesFrozen());
  EXPECT_FALSE(IsPolicySuspended(root()) || IsPolicySuspended(state()));
  EXPECT_FALSE(AreObjectAclsSuspended(root())) << "no bucket has public objects";
  EXPECT_FALSE(root().CheckEpoch(kEpoch).ok()) << "tombstones in flight must be revoked";
  EXPECT_EQ(root_.Get(kLeaseKey), store_.Get(kLeaseKey));
  EXPECT_EQ(root().GetNode(0)->mode(), proto::NODE_DRAINING);
  Unfreeze();
  Sync();
  EXPECT_FALSE(root().AreDeletesFrozen() || state().AreDeletesFrozen());
}

TEST_F(GroupsTest, ARestoredGroupSuspendsObjectAclsUntilTheConfirmation) {
  CallRoot(MakeSettingRequest(kBucket, proto::PublicObjectMarker()));
  proto::CommitWriteRequest write = OpenObject("a", {"photo"});
  write.mutable_attributes()->set_is_public(true);
  Call(write);
  Sync();
  proto::LookupObjectRequest lookup;
  lookup.set_bucket(kBucket);
  lookup.set_key("a");
  EXPECT_FALSE(Call(lookup).is_acl_suspended());

  BeginRecovery(store_, MakeId());
  while (!CheckRootCopyIsUsable(state()).ok()) ASSERT_TRUE(SyncOnce().ok());
  EXPECT_TRUE(Call(lookup).is_acl_suspended());
  Unfreeze();
  Sync();
  EXPECT_TRUE(Call(lookup).is_acl_suspended());
  CallRoot(proto::ConfirmPolicyRequest());
  Sync();
  EXPECT_FALSE(Call(lookup).is_acl_suspended());
}

TEST_F(GroupsTest, AnUnfreezeDoesNotEndARecoveryThatTheRootHasNotSeen) {
  const proto::SyncGroupRequest request = [&] {
    proto::SyncGroupRequest made = MakeSyncRequest(state(), kGroup);
    *made.mutable_mark() = mark_;
    return made;
  }();
  const proto::SyncGroupResponse response = *TryRoot(request);
  BeginRecovery(store_, MakeId());
  Transaction transaction(store_, environment_, MakeId());
  EXPECT_FALSE(*ApplySyncResponse(transaction, request, response));
  EXPECT_TRUE(state().AreDeletesFrozen());
}

TEST_F(GroupsTest, ARestoredRootGetsBackItsNodesAndBuckets) {
  root_.Delete(MakeKey(Table::kBucket, kBucket));
  const MemoryKeyValueStore backup = root_;
  CreateBucket(kBucket);
  CreateBucket("empty");
  CallRoot(MakeRegistration(kNodeCount));
  Sync();
  PutObject("a");

  root_ = backup;
  BeginRecovery(root_, MakeId());
  EXPECT_TRUE(absl::IsUnavailable(TryRoot(MakeRegistration(kNodeCount + 1)).status()));
  Sync();
  EXPECT_TRUE(state().AreDeletesFrozen() && IsPolicySuspended(state()));
  EXPECT_TRUE(root().HasBucket(kBucket) && state().HasBucket(kBucket));
  EXPECT_FALSE(root().HasBucket("empty") || state().HasBucket("empty"));
  EXPECT_EQ(TryRoot(MakeRegistration(kNodeCount + 1))->node().node_id(), kNodeCount + 1);
  EXPECT_EQ(TryRoot(MakeRegistration(kNodeCount))->node().node_id(), kNodeCount);
}

TEST_F(GroupsTest, RevealsARootThatHasReusedAChangeNumber) {
  const MemoryKeyValueStore snapshot = root_;
  CreateBucket("lost");
  Sync();
  root_ = snapshot;
  CreateBucket("other");
  Sync();
  EXPECT_TRUE(root().AreDeletesFrozen() && state().AreDeletesFrozen());
  EXPECT_TRUE(state().HasBucket("other"));
}

TEST_F(GroupsTest, TheRootKeepsAMarkUntilTheGroupHasCheckedIt) {
  mark_.set_branch_id("first");
  mark_.set_index(10);
  checked_mark_ = SyncOnce()->witnessed_mark();
  mark_.set_index(20);
  ASSERT_EQ(SyncOnce()->witnessed_mark().index(), 20);
  mark_.set_index(15);
  EXPECT_EQ(SyncOnce()->witnessed_mark().index(), 20);
  mark_.set_branch_id("second");
  checked_mark_ = SyncOnce()->witnessed_mark();
  EXPECT_EQ(checked_mark_.branch_id(), "first");
  EXPECT_EQ(SyncOnce()->witnessed_mark().branch_id(), "second");
}

TEST_F(GroupsTest, RefusesAnEmptyForeignOrRenumberedStore) {
  EXPECT_EQ(CheckStoreGroup(state(), kGroup, 2), absl::OkStatus());
  EXPECT_THAT(CheckStoreGroup(state(), 2, 3).message(), HasSubstr("that of group 1"));
  EXPECT_THAT(CheckStoreGroup(state(), kRootGroup, 2).message(), HasSubstr("that of group 1"));
  EXPECT_THAT(CheckStoreGroup(root(), kGroup, 2).message(), HasSubstr("that of group 0"));
  EXPECT_THAT(CheckStoreGroup(root(), kRootGroup, 1).message(), HasSubstr("group 1 holds objects"));

  auto membership = state().Get<proto::GroupMembership>(kMembershipKey);
  membership.set_root_cluster_id(MakeId());
  store_.Put(std::string(kMembershipKey), membership.SerializeAsString());
  EXPECT_THAT(SyncOnce().status().message(), HasSubstr("belongs to another cluster"));

  store_ = {};
  mark_.set_cluster_id("empty store");
  EXPECT_THAT(SyncOnce().status().message(), HasSubstr("lack its data"));
  EXPECT_FALSE(CheckRootCopyIsUsable(state()).ok());
}

TEST_F(GroupsTest, AbortsAttemptsOfAHigherEpochThanARestoredRoots) {
  PrepareStripe();
  auto lease = root().Get<proto::LeaseRecord>(kLeaseKey);
  lease.set_epoch(0);
  root_.Put(std::string(kLeaseKey), lease.SerializeAsString());
  ASSERT_GT(GetSpace().pending_copy_count(), 0);
  Sync();
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().pending_copy_count(), 0);
}

TEST_F(GroupsTest, PassesCountersAndRequestsToReconcileOnToTheRoot) {
  PutObject("a");
  proto::PurgeCopiesRequest request;
  request.add_copies()->set_copy_id(MakeId());
  request.set_is_node_down(true);
  Call(request);
  Sync();
  EXPECT_EQ(root().GetNode(0)->reconcile_request_count(), 1);
  EXPECT_EQ(ReadClusterView(root_, 0).space().object_count(), 1);
}

}  // namespace
}  // namespace stripeline::metadata
