#include "metadata/slot_moves.h"

#include <array>

#include "metadata/bucket_settings.h"
#include "metadata/groups.h"
#include "metadata/name_tables.h"
#include "metadata/packed_block_test_support.h"
#include "metadata/recovery.h"
#include "metadata/release_outbox.h"
#include "metadata/root_copy.h"
#include "metadata/slot_map.h"
#include "metadata/slot_purges.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"
#include "tests/support/metadata_checker.h"

namespace stripeline::metadata {
namespace {

using testing::IsEmpty;
using Import = proto::ImportNamesResponse;

constexpr GroupId kOther = 1;

// `store_` is the root, which has all slots, and `other_` is group 1, the target of the odd ones.
// The methods of MetadataTest work until the first name or release is on its way.
class SlotMovesTest : public MetadataTest {
 protected:
  SlotMovesTest() {
    Sync();
    proto::PublishGroupsRequest publication;
    publication.mutable_directory()->add_members();
    publication.mutable_directory()->add_members()->set_group_id(kOther);
    Call(publication);
    SetTargets(MakeEvenSlotMap(2));
  }

  MemoryKeyValueStore& GetStore(GroupId group) { return group == kRootGroup ? store_ : other_; }
  Reader GetState(GroupId group) { return Reader(GetStore(group)); }

  absl::Status RunStep(GroupId group, absl::FunctionRef<absl::Status(Transaction&)> step) {
    BufferedTransaction buffer(GetStore(group));
    Transaction transaction(buffer, environment_, MakeId());
    RETURN_IF_ERROR(step(transaction));
    transaction.Finish();
    buffer.CommitTo(GetStore(group));
    return absl::OkStatus();
  }

  absl::StatusOr<std::string> RunIn(GroupId group, const proto::MetaRequest& request) {
    if (IsReadOnly(FindMethodKind(request.method()).value_or(MetaMethodKind::kQuery))) {
      return RunQuery(GetStore(group), request);
    }
    environment_.node_cache = {};
    BufferedTransaction buffer(GetStore(group));
    ASSIGN_OR_RETURN(std::string response, RunTransaction(buffer, environment_, request));
    buffer.CommitTo(GetStore(group));
    return response;
  }

  template <typename Request>
  MetaResponseOf<Request> CallIn(GroupId group, const Request& request) {
    const absl::StatusOr<std::string> response = RunIn(group, Wrap(request));
    EXPECT_EQ(response.status(), absl::OkStatus());
    return ParseRecord<MetaResponseOf<Request>>(response.value_or(""));
  }

  void Sync() {
    constexpr int kRoundCount = 12;  // A full copy takes one for each shared table.
    for (int round = 0; round < kRoundCount; ++round) {
      proto::SyncGroupRequest request = MakeSyncRequest(GetState(kOther), kOther);
      request.mutable_mark()->set_cluster_id("store");
      const proto::SyncGroupResponse response = CallIn(kRootGroup, request);
      const auto apply = [&](Transaction& state) {
        return ApplySyncResponse(state, request, response).status();
      };
      ASSERT_EQ(RunStep(kOther, apply), absl::OkStatus());
    }
  }

  void SetTargets(const proto::SlotMap& map) {
    proto::SetSlotTargetsRequest request;
    *request.mutable_target_groups() = map.groups();
    CallIn(kRootGroup, request);
    Sync();
  }

  void Restore(GroupId group, const MemoryKeyValueStore& backup) {
    GetStore(group) = backup;
    BeginRecovery(GetStore(group), MakeId());
  }

  void Unfreeze() {
    proto::UnfreezeDeletesRequest request;
    request.set_freeze_id(store_.Get(kDeletesFrozenKey).value_or(""));
    CallIn(kRootGroup, request);
    Sync();
    AdvanceTime(1s);
  }

  proto::OutgoingMove GetMove() { return state().Get<proto::OutgoingMove>(kOutgoingMoveKey); }
  void StartRootMove() { ASSERT_EQ(RunStep(kRootGroup, StartMove), absl::OkStatus()); }
  Import SendBatch() { return CallIn(kOther, MakeImportRequest(state(), GetMove())); }

  void CopyBatch() {
    ASSERT_EQ(SendBatch().batch_id(), GetMove().batch_id());
    const NameBatch batch = ReadNextBatch(state(), GetMove()).value();
    const auto store = [&](Transaction& root) { return StoreBatch(root, GetMove(), batch); };
    ASSERT_EQ(RunStep(kRootGroup, store), absl::OkStatus());
  }

  absl::Status HandOver() {
    while (!GetMove().cursor().is_finished() && !HasFailure()) CopyBatch();
    SendBatch();
    return RunStep(kRootGroup, [&](Transaction& root) { return HandOverSlots(root, GetMove()); });
  }

  void EndRootMove(const Import& response) {
    const auto end = [&](Transaction& root) { return EndMove(root, GetMove(), response); };
    ASSERT_EQ(RunStep(kRootGroup, end), absl::OkStatus());
  }

  void FinishMove() {
    while (GetMove().generations().empty()) ASSERT_EQ(HandOver(), absl::OkStatus());
    EndRootMove(SendBatch());
    Sync();
  }

  void SendReleases(GroupId group) {
    for (const GroupId owner : ListReleaseOwners(GetState(group))) {
      const auto page = ReadReleasePage(GetState(group), owner, GetReleaseEnd(GetState(group)));
      if (page.end_sequence == 0) continue;
      CallIn(owner, page.request);
      const auto remove = [&](Transaction& sender) {
        ConfirmReleases(sender, owner, page);
        return absl::OkStatus();
      };
      ASSERT_EQ(RunStep(group, remove), absl::OkStatus());
    }
  }

  void Settle() {
    for (const GroupId group : {kOther, kRootGroup}) {
      const auto purge = [](Transaction& state) { return PurgeNames(state, ReadPurgePage(state)); };
      while (IsPurgeDue(GetState(group))) ASSERT_EQ(RunStep(group, purge), absl::OkStatus());
      while (!CallIn(group, proto::CollectGarbageRequest()).finished()) {
      }
      SendReleases(group);
    }
  }

  // Every byte has exactly one name, and every counter is right.
  void ExpectConsistency() {
    Settle();
    for (const MemoryKeyValueStore* store : {&store_, &other_}) {
      EXPECT_EQ(ConsistencyChecker(*store, {.stores = {&store_, &other_}}).FindInconsistency(), "");
      EXPECT_THAT(Reader(*store).List<proto::NameChange>(MakeKey(Table::kNameChange)), IsEmpty());
    }
  }

  // Returns a key whose target is `group`.
  static std::string FindKey(std::string key, GroupId group = kOther) {
    while (GetKeySlot(kBucket, key) % 2 != group) key += '+';
    return key;
  }

  template <typename Request>
  static Request MakeRequest(const std::string& key) {
    Request request;
    request.set_bucket(kBucket);
    request.set_key(key);
    return request;
  }

  proto::LookupObjectResponse LookUpIn(GroupId group, const std::string& key) {
    auto request = MakeRequest<proto::LookupObjectRequest>(key);
    request.set_max_block_count(1);
    return CallIn(group, request);
  }

  static proto::DeleteObjectsRequest MakeDeletion(const std::string& key) {
    proto::DeleteObjectsRequest request;
    request.set_bucket(kBucket);
    request.add_keys(key);
    return request;
  }

  std::string CreateUpload(const std::string& key, uint32_t part_count) {
    auto upload = MakeRequest<proto::CreateUploadRequest>(key);
    upload.set_upload_id(MakeId());
    CallIn(kRootGroup, upload);
    for (uint32_t number = 1; number <= part_count; ++number) {
      PutEmptyPart(key, upload.upload_id(), number);
    }
    return upload.upload_id();
  }

  void PutEmptyPart(const std::string& key, const std::string& upload_id, uint32_t number) {
    auto part = MakeRequest<proto::CommitWriteRequest>(key);
    part.set_upload_id(upload_id);
    part.set_part_number(number);
    EXPECT_EQ(CallIn(kRootGroup, part).outcome(), proto::OBJECT_OK);
  }

  size_t CountParts(GroupId group) {
    return GetState(group).List<proto::PartRecord>(MakeKey(Table::kPart)).size();
  }

  // The first step of CommitBlocksRequest. Returns the other two.
  std::pair<proto::CommitBlocksRequest, proto::CommitWriteRequest> OpenPassedWrite(
      const proto::CommitWriteRequest& commit) {
    proto::OpenWriteRequest open;
    open.set_write_id(MakeId());
    proto::Extent& extent = *open.add_foreign_extents();
    extent.set_block_id(commit.blocks(0).block_id());
    extent.set_length(commit.blocks(0).length());
    CallIn(kOther, open);
    auto blocks = MakeRequest<proto::CommitBlocksRequest>(commit.key());
    blocks.set_write_id(commit.write_id());
    *blocks.mutable_blocks() = commit.blocks();
    auto name = MakeRequest<proto::CommitWriteRequest>(commit.key());
    name.set_write_id(open.write_id());
    return {blocks, name};
  }

  MemoryKeyValueStore other_;
  const std::string key_ = FindKey("key");
};

TEST_F(SlotMovesTest, MovesNamesThatChangeDuringTheCopy) {
  constexpr int kObjectCount = 10'000;
  for (const char* key : {"a", "b", "z"}) PutObject(FindKey(key));
  const proto::CommitWriteRequest overwrite = OpenObject(FindKey("a"), {"newer"});
  for (int index = 0; index < kObjectCount; ++index) {
    CallIn(kRootGroup, MakeRequest<proto::CommitWriteRequest>(absl::StrCat("m", index)));
  }
  StartRootMove();
  CopyBatch();
  ASSERT_FALSE(GetMove().cursor().is_finished());
  CallIn(kRootGroup, overwrite);
  CallIn(kRootGroup, MakeDeletion(FindKey("b")));
  CallIn(kRootGroup, MakeDeletion(FindKey("z")));
  EXPECT_EQ(GetState(kOther).GetSpace().object_count(), 0);
  EXPECT_EQ(LookUpIn(kOther, FindKey("a")).outcome(), proto::OBJECT_MOVED);
  FinishMove();

  EXPECT_EQ(LookUpIn(kRootGroup, FindKey("a")).outcome(), proto::OBJECT_MOVED);
  const proto::LookupObjectResponse found = LookUpIn(kOther, FindKey("a"));
  EXPECT_EQ(found.object().etag(), "etag of newer");
  EXPECT_TRUE(found.is_first_block_foreign());
  EXPECT_THAT(found.blocks(), IsEmpty());
  EXPECT_EQ(LookUpIn(kOther, FindKey("b")).outcome(), proto::OBJECT_NO_SUCH_KEY);
  EXPECT_EQ(GetSpace().object_count() + GetState(kOther).GetSpace().object_count(),
            kObjectCount + 1);
  EXPECT_TRUE(std::ranges::equal(LoadSlotMap(state()).groups(), MakeEvenSlotMap(2).groups()));
  ExpectConsistency();
  EXPECT_EQ(GetSpace().replicated_block_count(), 1);
}

TEST_F(SlotMovesTest, MovesThePartsOfUploadsAndForgetsAnAbortedOne) {
  auto abort = MakeRequest<proto::AbortUploadRequest>(FindKey("a"));
  abort.set_upload_id(CreateUpload(abort.key(), 1500));
  const std::string upload_id = CreateUpload(key_, 5000);
  CreateUpload(FindKey("stays", kRootGroup), 3);
  StartRootMove();
  for (int index = 0; index < 2; ++index) CopyBatch();
  ASSERT_NE(GetMove().cursor().child_key(), "");
  CallIn(kRootGroup, abort);
  PutEmptyPart(key_, upload_id, 5001);
  FinishMove();
  ExpectConsistency();
  EXPECT_EQ(CountParts(kOther), 5001);
  EXPECT_EQ(CountParts(kRootGroup), 3);
}

TEST_F(SlotMovesTest, MovesACompletionWhichThenExpires) {
  auto completion = MakeRequest<proto::CompleteUploadRequest>(key_);
  completion.set_upload_id(CreateUpload(key_, 1));
  completion.add_parts()->set_part_number(1);
  StartRootMove();
  CopyBatch();
  CallIn(kRootGroup, completion);
  CallIn(kRootGroup, MakeDeletion(key_));
  FinishMove();
  auto lookup = MakeRequest<proto::LookupObjectRequest>(key_);
  lookup.set_completed_upload_id(completion.upload_id());
  EXPECT_EQ(CallIn(kOther, lookup).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(CountParts(kOther), 0);
  AdvanceTime(8 * 24h);
  ExpectConsistency();
  EXPECT_EQ(CallIn(kOther, lookup).outcome(), proto::OBJECT_NO_SUCH_KEY);
}

TEST_F(SlotMovesTest, OnlyTheOwnerListsAName) {
  PutObject(key_ + "/x");
  PutObject(FindKey("dir/"));
  proto::ListObjectsRequest listing;
  listing.set_bucket(kBucket);
  listing.set_prefix("dir");
  listing.set_delimiter("/");
  listing.set_max_keys(10);
  StartRootMove();
  CopyBatch();
  SendBatch();
  ASSERT_TRUE(other_.Get(MakeObjectKey(kBucket, FindKey("dir/"))));
  EXPECT_THAT(CallIn(kOther, listing).common_prefixes(), IsEmpty());
  FinishMove();
  ASSERT_TRUE(store_.Get(MakeObjectKey(kBucket, FindKey("dir/"))));
  EXPECT_THAT(CallIn(kRootGroup, listing).common_prefixes(), IsEmpty());
  EXPECT_THAT(CallIn(kOther, listing).common_prefixes(), testing::ElementsAre("dir/"));
  EXPECT_EQ(SlotSet(CallIn(kOther, listing).owned_slots()).size(), kSlotCount / 2);
}

TEST_F(SlotMovesTest, ARedirectedRequestHasNoEffectOnceTheSlotIsBack) {
  PutObject(key_);
  StartRootMove();
  ASSERT_EQ(HandOver(), absl::OkStatus());
  const proto::MetaRequest deletion = Wrap(MakeDeletion(key_));
  const std::string redirect = RunIn(kRootGroup, deletion).value();
  EXPECT_EQ(ParseRecord<proto::ObjectChangeResponse>(redirect).outcome(), proto::OBJECT_MOVED);
  const proto::ImportNamesRequest last_batch = MakeImportRequest(state(), GetMove());
  proto::ImportNamesRequest cancellation = last_batch;
  cancellation.set_is_cancellation(true);
  EndRootMove(CallIn(kOther, cancellation));
  EXPECT_EQ(CallIn(kOther, last_batch).state(), Import::CANCELLED);
  EXPECT_EQ(RunIn(kRootGroup, deletion).value(), redirect);
  EXPECT_EQ(LookUpIn(kRootGroup, key_).outcome(), proto::OBJECT_OK);
  ExpectConsistency();
  EXPECT_FALSE(other_.Get(MakeObjectKey(kBucket, key_)));
}

TEST_F(SlotMovesTest, SlotsReturnOnlyAfterTheirPurge) {
  PutObject(key_);
  StartRootMove();
  ASSERT_EQ(HandOver(), absl::OkStatus());
  const Import completion = SendBatch();
  SetTargets(MakeEvenSlotMap(1));
  ASSERT_EQ(RunStep(kOther, StartMove), absl::OkStatus());
  const proto::ImportNamesRequest first_batch = MakeImportRequest(
      GetState(kOther), GetState(kOther).Get<proto::OutgoingMove>(kOutgoingMoveKey));
  EXPECT_EQ(CallIn(kRootGroup, first_batch).batch_id(), "");
  EndRootMove(completion);
  EXPECT_EQ(CallIn(kRootGroup, first_batch).batch_id(), "");
  Settle();
  EXPECT_EQ(CallIn(kRootGroup, first_batch).batch_id(), first_batch.batch_id());
}

TEST_F(SlotMovesTest, HoldsAReleaseUntilTheDestinationHasAppliedALaterBatch) {
  const std::string block_id = PutObject(key_).block_id();
  StartRootMove();
  CallIn(kRootGroup, MakeDeletion(key_));
  for (int batch_count = 0; batch_count < 2; ++batch_count) {
    SendReleases(kRootGroup);
    EXPECT_TRUE(state().FindBlock(block_id));
    CopyBatch();
  }
  SendReleases(kRootGroup);
  EXPECT_FALSE(state().FindBlock(block_id));
}

TEST_F(SlotMovesTest, ForeignReleasesAreIdempotentAndIgnoreALostAppend) {
  TestPackedBlock block(OpenObject("unused", {"payload"}));
  Call(block.Append({{FindKey("stays", kRootGroup), "first"}, {key_, "second"}}));
  const MemoryKeyValueStore backup = store_;
  Call(block.Append({{FindKey("late"), std::string(1000, 'x')}}));
  StartRootMove();
  FinishMove();
  CallIn(kOther, MakeDeletion(key_));
  CallIn(kOther, MakeDeletion(FindKey("late")));
  const ReleasePage page = ReadReleasePage(GetState(kOther), kRootGroup, UINT64_MAX);
  CallIn(kRootGroup, page.request);
  ExpectConsistency();

  Restore(kRootGroup, backup);
  CallIn(kRootGroup, page.request);
  EXPECT_EQ(LookUpIn(kRootGroup, FindKey("stays", kRootGroup)).blocks_size(), 1);
}

TEST_F(SlotMovesTest, ARestoredOwnerGetsTheReleasesOfAWeekAgain) {
  const std::array keys = {FindKey("a"), FindKey("b"), FindKey("c")};
  for (const std::string& key : keys) PutObject(key);
  StartRootMove();
  FinishMove();
  Settle();
  const MemoryKeyValueStore backup = store_;
  for (const std::string& key : keys) {
    AdvanceTime(4 * 24h);
    CallIn(kOther, MakeDeletion(key));
    Settle();
  }
  ASSERT_EQ(GetSpace().replicated_block_count(), 0);
  Restore(kRootGroup, backup);
  Sync();
  Unfreeze();
  Settle();
  EXPECT_EQ(GetSpace().replicated_block_count(), 1);
}

TEST_F(SlotMovesTest, AWriteInFlightPassesItsBlocksOrReleasesThem) {
  const std::array commits = {OpenObject(key_, {"published"}), OpenObject(key_, {"abandoned"}),
                              OpenObject(key_, {"overtaken"})};
  StartRootMove();
  FinishMove();
  EXPECT_EQ(CallIn(kRootGroup, commits[0]).outcome(), proto::OBJECT_MOVED);
  const auto [blocks, name] = OpenPassedWrite(commits[0]);
  CallIn(kRootGroup, blocks);
  EXPECT_EQ(CallIn(kOther, name).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(LookUpIn(kOther, key_).object().size(), 9);

  const auto [late_blocks, late_name] = OpenPassedWrite(commits[2]);
  proto::AbortWriteRequest abort;
  abort.set_write_id(late_name.write_id());
  CallIn(kOther, abort);
  SendReleases(kOther);
  EXPECT_TRUE(absl::IsAborted(RunIn(kRootGroup, Wrap(late_blocks)).status()));

  const auto [abandoned_blocks, abandoned_name] = OpenPassedWrite(commits[1]);
  CallIn(kRootGroup, abandoned_blocks);
  for (int round = 0; round < 2; ++round) {
    AdvanceTime(kDefaultWriteTimeout + 1s);
    Settle();
  }
  // The write is forgotten by now, and the object would be empty.
  EXPECT_TRUE(absl::IsAborted(RunIn(kOther, Wrap(abandoned_name)).status()));
  ExpectConsistency();
  EXPECT_EQ(GetSpace().replicated_block_count(), 1);
}

TEST_F(SlotMovesTest, PassedInfrequentAccessBlocksJoinTheBacklog) {
  const proto::CommitWriteRequest commit = OpenObject(key_, {"cold"});
  StartRootMove();
  FinishMove();
  auto [blocks, name] = OpenPassedWrite(commit);
  blocks.set_is_infrequent_access(true);
  CallIn(kRootGroup, blocks);
  EXPECT_EQ(CallIn(kOther, name).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(GetSpace().backlog_block_count(), 1);
}

TEST_F(SlotMovesTest, APassedWriteDoesNotCommitAcrossARecovery) {
  const proto::CommitWriteRequest commit = OpenObject(key_, {"payload"});
  StartRootMove();
  FinishMove();
  const MemoryKeyValueStore backup = store_;
  const auto [blocks, name] = OpenPassedWrite(commit);
  CallIn(kRootGroup, blocks);
  Restore(kRootGroup, backup);
  Sync();
  Unfreeze();
  EXPECT_TRUE(absl::IsAborted(RunIn(kOther, Wrap(name)).status()));
  EXPECT_TRUE(absl::IsAborted(RunIn(kRootGroup, Wrap(blocks)).status()));
}

TEST_F(SlotMovesTest, TheHandoverWaitsForABucketDeletion) {
  proto::CloseBucketRequest closing;
  closing.set_bucket(kBucket);
  proto::ReopenBucketRequest reopening;
  reopening.set_bucket(kBucket);
  reopening.set_closing_id(Call(closing).conflict().closing_id());
  StartRootMove();
  EXPECT_TRUE(absl::IsFailedPrecondition(HandOver()));
  CallIn(kRootGroup, reopening);
  EXPECT_EQ(HandOver(), absl::OkStatus());
}

TEST_F(SlotMovesTest, ASourceThatLostItsHandoverFreezesAndReleasesNothing) {
  const std::string block_id = PutObject(key_).block_id();
  StartRootMove();
  const MemoryKeyValueStore snapshot = store_;
  FinishMove();
  store_ = snapshot;
  EXPECT_EQ(CallIn(kRootGroup, MakeDeletion(key_)).outcome(), proto::OBJECT_OK);
  EndRootMove(SendBatch());
  EXPECT_TRUE(state().AreDeletesFrozen());
  Sync();
  EndRootMove(SendBatch());
  EXPECT_EQ(LookUpIn(kRootGroup, key_).outcome(), proto::OBJECT_MOVED);
  Unfreeze();
  ExpectConsistency();
  EXPECT_EQ(LookUpIn(kOther, key_).object().extents(0).block_id(), block_id);
}

TEST_F(SlotMovesTest, ARestoredSourceKeepsItsNamesUntilTheFreezeEnds) {
  PutObject(key_);
  const std::array backups = {store_, other_};
  StartRootMove();
  FinishMove();
  Restore(kRootGroup, backups[0]);
  Sync();
  Settle();
  EXPECT_EQ(LookUpIn(kRootGroup, key_).outcome(), proto::OBJECT_MOVED);
  EXPECT_EQ(GetSlotMoveStatus(state()).superseded_slot_count(), kSlotCount / 2);
  Restore(kOther, backups[1]);
  Sync();
  EXPECT_EQ(LookUpIn(kRootGroup, key_).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(FindMoveDestination(state()), std::nullopt);
}

TEST_F(SlotMovesTest, OnlySlotsWithoutAnOwnerCanBeAdopted) {
  const MemoryKeyValueStore backup = other_;
  StartRootMove();
  FinishMove();
  proto::AdoptSlotsRequest adoption;
  adoption.set_slots(SlotSet::MakeFull().Encode());
  EXPECT_TRUE(absl::IsFailedPrecondition(RunIn(kOther, Wrap(adoption)).status()));
  Restore(kOther, backup);
  Sync();
  EXPECT_EQ(SlotSet(LoadSlotMap(state()).unowned_slots()).size(), kSlotCount / 2);
  CallIn(kOther, adoption);
  EXPECT_TRUE(GetState(kOther).GetOwnedSlots().empty());
  Sync();
  Unfreeze();
  Settle();
  EXPECT_EQ(LookUpIn(kOther, key_).outcome(), proto::OBJECT_NO_SUCH_KEY);
  EXPECT_EQ(state().GetOwnedSlots().size(), kSlotCount / 2);
  EXPECT_FALSE(state().GetOwnedSlots().Overlaps(GetState(kOther).GetOwnedSlots()));
}

TEST_F(SlotMovesTest, AnAdoptionKeepsTheNamesThatHadBeenCopied) {
  PutObject(key_);
  StartRootMove();
  CopyBatch();
  SendBatch();
  const MemoryKeyValueStore backup = other_;
  FinishMove();
  Settle();
  Restore(kOther, backup);
  Sync();
  Settle();
  proto::AdoptSlotsRequest adoption;
  adoption.set_slots(LoadSlotMap(state()).unowned_slots());
  CallIn(kOther, adoption);
  Settle();
  Sync();
  Unfreeze();
  ExpectConsistency();
  EXPECT_EQ(LookUpIn(kOther, key_).outcome(), proto::OBJECT_OK);
}

TEST_F(SlotMovesTest, AClockThatHasSteppedAheadPurgesNothingInTheDestination) {
  proto::RetentionSetting setting;
  setting.set_retention_ms(ToMilliseconds(2h));
  Call(MakeSettingRequest(kBucket, setting));
  PutObject(key_);
  DeleteObject(key_);
  AdvanceTime(24h);
  Sync();
  StartRootMove();
  FinishMove();
  const auto count_retained_after = [&](Duration elapsed) {
    AdvanceTime(elapsed);
    proto::ExpireRecordsRequest step;
    step.set_elapsed_ms(ToMilliseconds(elapsed));
    CallIn(kOther, step);
    return GetState(kOther).GetSpace().retained_object_count();
  };
  EXPECT_EQ(count_retained_after(1h), 1);
  EXPECT_EQ(count_retained_after(1h), 0);
}

TEST_F(SlotMovesTest, RefusesBadTargetsAndAnotherCluster) {
  proto::SetSlotTargetsRequest targets;
  targets.add_target_groups(kOther);
  EXPECT_TRUE(absl::IsInvalidArgument(Try(targets).status()));
  targets.mutable_target_groups()->Resize(kSlotCount, 2);
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(targets).status()));
  StartRootMove();
  proto::ImportNamesRequest request = MakeImportRequest(state(), GetMove());
  request.set_root_cluster_id(MakeId());
  EXPECT_TRUE(absl::IsFailedPrecondition(RunIn(kOther, Wrap(request)).status()));
  SetTargets({});
  EXPECT_TRUE(MakeImportRequest(state(), GetMove()).is_cancellation());
  EXPECT_THAT(ListDataGroups(state()), testing::ElementsAre(kOther));
}

}  // namespace
}  // namespace stripeline::metadata
