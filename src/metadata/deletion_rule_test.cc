#include "metadata/deletion_rule.h"

#include "metadata/block_replacement.h"
#include "metadata/history.h"
#include "metadata/packed_block_test_support.h"
#include "metadata/quarantine.h"
#include "metadata/recovery.h"
#include "packing/byte_ranges.h"
#include "packing/trailer.h"

namespace stripeline::metadata {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr int64_t kUnconditional = -1;

class DeleteConditionTest : public MetadataTest {
 protected:
  DeleteConditionTest() { environment_.quarantine_duration = 72h; }

  // Returns an open block with the object "key".
  TestPackedBlock CreateBlock() {
    TestPackedBlock block(OpenObject("unused", {"payload"}));
    Call(block.Append({{"key", "contents"}}));
    return block;
  }

  void CloseBlock(const TestPackedBlock& block) {
    proto::CommitAppendsRequest request;
    request.add_sealed_block_ids(block.id());
    request.add_sealed_lengths(block.bytes().size());
    Call(request);
  }

  void RestartVoters() { StartBranch(store_, 1, MakeId()); }

  void CollectAfter(Duration duration) {
    AdvanceTime(duration);
    CollectAllGarbage();
  }

  proto::CopyRecord GetFirstTombstone() { return Call(proto::ListTombstonesRequest()).copies(0); }

  // Returns the since_unix_ms of each tombstone.
  std::vector<int64_t> ListConditionTimes() {
    std::vector<int64_t> times;
    const proto::ListCopiesResponse tombstones = Call(proto::ListTombstonesRequest());
    for (const proto::CopyRecord& copy : tombstones.copies()) {
      times.push_back(copy.has_delete_condition() ? copy.delete_condition().since_unix_ms()
                                                  : kUnconditional);
    }
    return times;
  }

  void ExpectConditionTime(int64_t unix_ms) {
    EXPECT_THAT(ListConditionTimes(), ElementsAre(unix_ms, unix_ms, unix_ms));
  }

  static proto::PurgeCopiesRequest MakePurge(const proto::CopyRecord& tombstone) {
    proto::PurgeCopiesRequest request;
    request.add_copies()->set_node_id(tombstone.node_id());
    request.mutable_copies(0)->set_copy_id(tombstone.copy_id());
    return request;
  }

  // Replaces `block` by a file with its first `kept_bytes`, as fsck does, and returns the new
  // block.
  proto::BlockRecord AdoptShortenedFile(const TestPackedBlock& block, uint64_t kept_bytes) {
    proto::BlockOrigin origin;
    origin.set_block_id(block.id());
    *origin.mutable_kept_runs() = EncodeRanges({{.begin = 0, .end = kept_bytes}});
    proto::VerifiedCopy file;
    file.set_block_id(MakeId());
    file.set_length(kept_bytes + origin.ByteSizeLong() + kTrailerFooterBytes);
    const proto::BlockRecord source = state().GetBlock(block.id());
    Transaction transaction(store_, environment_, MakeId());
    proto::BlockRecord shortened =
        MakeShortenedBlock(transaction, std::span(&source, 1), origin, file).value();
    ReplaceBlocks(transaction, {source}, shortened);
    transaction.Finish();
    return shortened;
  }

  std::vector<proto::CopyRecord> ListStoredTombstones() const {
    return state().List<proto::CopyRecord>(MakeKey(Table::kTombstone));
  }

  void ReportUnknownFile(NodeId node_id, const std::string& copy_id) {
    proto::ReconcileNodeRequest request = MakeReconcile(node_id);
    request.add_unknown_copy_ids(copy_id);
    Call(request);
  }
};

TEST_F(DeleteConditionTest, AnOpenBlockIsConfirmedUpToItsLastAppend) {
  const TestPackedBlock block = CreateBlock();
  const int64_t append_unix_ms = environment_.now_unix_ms;
  AdvanceTime(1min);
  DeleteObject("key");
  ExpectConditionTime(append_unix_ms);
  EXPECT_EQ(GetFirstTombstone().delete_condition().max_length(), block.bytes().size());
}

TEST_F(DeleteConditionTest, ARefusedAppendConfirmsAnErasedBlock) {
  TestPackedBlock block = CreateBlock();
  RestartVoters();
  DeleteObject("key");
  EXPECT_EQ(Call(block.Append({{"next", "contents"}})).refused_block_ids_size(), 1);
  ExpectConditionTime(kUnconditional);
}

TEST_F(DeleteConditionTest, ARefusedAppendAfterALostOneConfirmsNothing) {
  TestPackedBlock block = CreateBlock();
  block.Append({{"lost", "contents"}});
  RestartVoters();
  DeleteObject("key");
  EXPECT_EQ(Call(block.Append({{"next", "contents"}})).refused_block_ids_size(), 1);
  ExpectConditionTime(0);
}

TEST_F(DeleteConditionTest, AnAbandonedBlockWithoutASyncedAppendNeedsNoCondition) {
  const TestPackedBlock block(OpenObject("unused", {"payload"}));
  RestartVoters();
  proto::CommitAppendsRequest request;
  request.add_sealed_block_ids(block.id());
  request.add_abandoned_block_ids(block.id());
  request.add_sealed_lengths(0);
  Call(request);
  ExpectConditionTime(kUnconditional);
}

TEST_F(DeleteConditionTest, AnAbandonedBlockWhoseFirstAppendWasLostIsKept) {
  TestPackedBlock block(OpenObject("unused", {"payload"}));
  block.Append({{"lost", "contents"}});
  RestartVoters();
  proto::CommitAppendsRequest request;
  request.add_sealed_block_ids(block.id());
  request.add_abandoned_block_ids(block.id());
  request.add_sealed_lengths(block.bytes().size());
  Call(request);
  ExpectConditionTime(0);
}

TEST_F(DeleteConditionTest, ABlockThatItsGatewayClosedNeedsNoCondition) {
  CloseBlock(CreateBlock());
  RestartVoters();
  DeleteObject("key");
  ExpectConditionTime(kUnconditional);
}

TEST_F(DeleteConditionTest, ACloseOnAnotherBranchConfirmsNothing) {
  const TestPackedBlock block = CreateBlock();
  RestartVoters();
  CloseBlock(block);
  CollectAfter(71h);
  DeleteObject("key");
  ExpectConditionTime(0);
}

// Voters that return to snapshots of their memory keep their branch, and can pass a lost mark's
// index.
TEST_F(DeleteConditionTest, ACloseAfterALostAppendConfirmsNothing) {
  TestPackedBlock block = CreateBlock();
  block.Append({{"lost", "contents"}});
  CloseBlock(block);
  DeleteObject("key");
  ExpectConditionTime(environment_.now_unix_ms);
}

TEST_F(DeleteConditionTest, ABlockThatIsReplacedByAFileWithoutSomeLiveBytesIsKept) {
  TestPackedBlock block = CreateBlock();
  const uint64_t first_length = block.bytes().size();
  Call(block.Append({{"later", "contents"}}));
  CloseBlock(block);
  AdoptShortenedFile(block, first_length);
  ASSERT_EQ(ListStoredTombstones().size(), 3);
  for (const proto::CopyRecord& tombstone : ListStoredTombstones()) {
    ASSERT_TRUE(tombstone.has_delete_condition());
    EXPECT_FALSE(IsTombstoneCertain(tombstone.delete_condition(), 0, block.bytes().size()));
  }
}

TEST_F(DeleteConditionTest, ABlockThatIsReplacedByAFileWithAllLiveBytesIsDeleted) {
  const TestPackedBlock block = CreateBlock();
  CloseBlock(block);
  EXPECT_FALSE(AdoptShortenedFile(block, block.bytes().size()).has_unconfirmed_tail());
  ASSERT_EQ(ListStoredTombstones().size(), 3);
  EXPECT_FALSE(ListStoredTombstones().front().has_delete_condition());
}

TEST(DeletionRuleTest, AConditionKeepsOnlyLongerFilesOfNodesWithALaterGap) {
  proto::DeleteCondition condition;
  condition.set_max_length(10);
  condition.set_since_unix_ms(2000);
  EXPECT_TRUE(IsTombstoneCertain(condition, INT64_MAX, 10));
  EXPECT_TRUE(IsTombstoneCertain(condition, 1999, 11));
  EXPECT_FALSE(IsTombstoneCertain(condition, 2000, 11));
  condition.set_since_unix_ms(0);
  EXPECT_FALSE(IsTombstoneCertain(condition, 0, 11));
}

TEST_F(DeleteConditionTest, TheConditionEndsOneQuarantineAfterTheSeal) {
  CreateBlock();
  RestartVoters();
  CollectAfter(11min);
  CollectAfter(73h);
  DeleteObject("key");
  ExpectConditionTime(kUnconditional);
}

TEST_F(DeleteConditionTest, TheConditionOutlastsAFreeze) {
  CreateBlock();
  RestartVoters();
  store_.Put(std::string(kDeletesFrozenKey), "");
  CollectAfter(11min);
  CollectAfter(100h);
  Call(proto::UnfreezeDeletesRequest());
  CollectAfter(71h);
  DeleteObject("key");
  ExpectConditionTime(0);
}

TEST_F(DeleteConditionTest, AKeptFileOfAnExpiredWriteIsQuarantinedOnce) {
  OpenObject("key", {"payload"});
  const int64_t open_unix_ms = environment_.now_unix_ms;
  CollectAfter(11min);
  ExpectConditionTime(open_unix_ms);
  proto::PurgeCopiesRequest purge = MakePurge(GetFirstTombstone());
  purge.add_kept_copy_ids(purge.copies(0).copy_id());
  Call(purge);
  PurgeAllTombstones();
  CollectAfter(71h);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  CollectAfter(2h);
  EXPECT_THAT(ListConditionTimes(), ElementsAre(kUnconditional));
}

TEST_F(DeleteConditionTest, AnUnconfirmedDeleteKeepsItsCondition) {
  const TestPackedBlock block = CreateBlock();
  RestartVoters();
  DeleteObject("key");
  proto::PurgeCopiesRequest purge = MakePurge(GetFirstTombstone());
  purge.set_is_node_down(true);
  Call(purge);
  PurgeAllTombstones();
  ReportUnknownFile(purge.copies(0).node_id(), purge.copies(0).copy_id());
  ASSERT_THAT(ListConditionTimes(), ElementsAre(0));
  EXPECT_EQ(GetFirstTombstone().delete_condition().max_length(), block.bytes().size());
}

TEST_F(DeleteConditionTest, AKeptOutputOfAnAttemptStaysUntilEveryBlockIsIntact) {
  PrepareStripe();
  proto::AcquireLeaseRequest lease;
  lease.set_holder_id(MakeId());
  lease.set_duration_ms(1000);
  lease.set_expired_revision(Call(proto::GetLeaseRequest()).revision());
  ASSERT_TRUE(Call(lease).acquired());
  CollectAllGarbage();
  EXPECT_THAT(ListConditionTimes(), Each(environment_.now_unix_ms));
  proto::PurgeCopiesRequest purge = MakePurge(GetFirstTombstone());
  purge.add_kept_copy_ids(purge.copies(0).copy_id());
  RestartNode(0);
  Call(purge);
  PurgeAllTombstones();
  CollectAfter(1h);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  Call(MakeReconcile(0));
  CollectAllGarbage();
  EXPECT_THAT(ListConditionTimes(), ElementsAre(kUnconditional));
}

class ExpiredUploadTest : public DeleteConditionTest {
 protected:
  void SetUp() override {
    AdvanceTime(100h);
    Call(MakeRequest<proto::CreateUploadRequest>());
    part_unix_ms_ = environment_.now_unix_ms;
  }

  template <typename Request>
  Request MakeRequest() {
    Request request;
    request.set_bucket(kBucket);
    request.set_key("video");
    request.set_upload_id(upload_id_);
    return request;
  }

  void AddPart(uint32_t part_number, size_t block_count) {
    auto part = OpenObject("video", std::vector<std::string>(block_count, "payload"));
    part.set_upload_id(upload_id_);
    part.set_part_number(part_number);
    ASSERT_EQ(Call(part).outcome(), proto::OBJECT_OK);
  }

  // Returns an open block with a part and the object "key".
  TestPackedBlock AddPackedPart() {
    TestPackedBlock block(OpenObject("unused", {"payload"}));
    auto group = block.Append({{"video", "part"}, {"key", "contents"}});
    group.mutable_writes(0)->set_upload_id(upload_id_);
    group.mutable_writes(0)->set_part_number(1);
    Call(group);
    return block;
  }

  void ExpireUpload() {
    AdvanceTime(1s);
    auto abort = MakeRequest<proto::AbortUploadRequest>();
    abort.set_if_idle_since_unix_ms(environment_.now_unix_ms);
    ASSERT_EQ(Call(abort).outcome(), proto::OBJECT_OK);
  }

  const std::string upload_id_ = MakeId();
  int64_t part_unix_ms_ = 0;
};

TEST_F(ExpiredUploadTest, QueuedPartsAndBlocksGetTheCondition) {
  for (uint32_t part_number = 1; part_number <= 6; ++part_number) AddPart(part_number, 300);
  ExpireUpload();
  ASSERT_TRUE(state().Contains(MakeKey(Table::kClosedUpload, upload_id_)));
  CollectAllGarbage();
  int conditional_count = 0;
  for (const auto& copy : state().List<proto::CopyRecord>(MakeKey(Table::kCopy))) {
    conditional_count += copy.delete_condition().since_unix_ms() == part_unix_ms_ &&
                         copy.delete_condition().max_length() == 0;
  }
  EXPECT_EQ(conditional_count, 3 * 6 * 300);
}

TEST_F(ExpiredUploadTest, AnAbortByTheClientIsUnconditional) {
  AddPart(1, 1);
  Call(MakeRequest<proto::AbortUploadRequest>());
  ExpectConditionTime(kUnconditional);
}

TEST_F(ExpiredUploadTest, AnAbortAfterARecoveryKeepsOnlyTheRestoredParts) {
  AddPart(1, 1);
  proto::UnfreezeDeletesRequest unfreeze;
  unfreeze.set_freeze_id(MakeId());
  BeginRecovery(store_, unfreeze.freeze_id());
  Call(unfreeze);
  AddPart(2, 1);
  Call(MakeRequest<proto::AbortUploadRequest>());
  EXPECT_THAT(ListConditionTimes(), testing::UnorderedElementsAre(0, 0, 0, kUnconditional,
                                                                  kUnconditional, kUnconditional));
}

TEST_F(ExpiredUploadTest, APackedBlockKeepsTheConditionWhenItsGatewayClosesIt) {
  const TestPackedBlock block = AddPackedPart();
  ExpireUpload();
  CloseBlock(block);
  CollectAfter(71h);
  DeleteObject("key");
  ExpectConditionTime(part_unix_ms_);
  EXPECT_EQ(GetFirstTombstone().delete_condition().max_length(), 0);
}

TEST_F(ExpiredUploadTest, TheConditionOfAPackedBlockEndsAfterAQuarantine) {
  CloseBlock(AddPackedPart());
  ExpireUpload();
  CollectAfter(73h);
  DeleteObject("key");
  ExpectConditionTime(kUnconditional);
}

TEST_F(ExpiredUploadTest, AShortenedFileWithTheExpiredPartInheritsTheCondition) {
  const TestPackedBlock block = AddPackedPart();
  CloseBlock(block);
  ExpireUpload();
  const proto::BlockRecord shortened = AdoptShortenedFile(block, block.bytes().size());
  ASSERT_TRUE(shortened.has_unconfirmed_tail());
  EXPECT_EQ(shortened.unconfirmed_tail().condition().since_unix_ms(), part_unix_ms_);
  EXPECT_EQ(shortened.unconfirmed_tail().condition().max_length(), 0);
}

// The output may be the part's only file, if a rollback has lost the attempt's commit.
TEST_F(ExpiredUploadTest, AnOutputOfAnAttemptStaysAlthoughTheRemainingBlocksAreIntact) {
  AddPart(1, 1);
  ExpireUpload();
  PurgeAllTombstones();
  const proto::CopyRecord output = MakeUnownedCopy(0, MakeId());
  Transaction transaction(store_, environment_, MakeId());
  AddQuarantineEntry(transaction, output);
  SetAttemptOutput(transaction, output, true);
  CollectAfter(71h);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  CollectAfter(2h);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 1);
}

TEST_F(ExpiredUploadTest, ExpiryDoesNotWeakenAnEarlierCondition) {
  const TestPackedBlock block = AddPackedPart();
  RestartVoters();
  CloseBlock(block);
  ExpireUpload();
  DeleteObject("key");
  ExpectConditionTime(0);
}

}  // namespace
}  // namespace stripeline::metadata
