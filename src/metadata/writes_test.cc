#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

using WritesTest = MetadataTest;

TEST_F(WritesTest, AnObjectIsInvisibleUntilCommitted) {
  const proto::CommitWriteRequest commit = OpenObject("key", {"first", "second"});
  EXPECT_EQ(LookUp("key").outcome(), proto::OBJECT_NO_SUCH_KEY);
  Call(commit);
  const proto::LookupObjectResponse found = LookUp("key");
  EXPECT_EQ(found.object().size(), 11);
  ASSERT_EQ(found.blocks_size(), 2);
  EXPECT_EQ(found.blocks(1).length(), 6);
  EXPECT_EQ(GetSpace().live_copy_bytes(), 33);
}

TEST_F(WritesTest, CommitTombstonesUnusedCopiesAndTheOverwrittenObject) {
  PutObject("key");
  proto::CommitWriteRequest commit = OpenObject("key", {"used", "unused"});
  commit.mutable_blocks()->RemoveLast();
  Call(commit);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 6);
  EXPECT_EQ(GetSpace().replicated_block_count(), 1);
}

TEST_F(WritesTest, TheFirstOfCommitAndAbortWins) {
  const proto::CommitWriteRequest committed = OpenObject("committed", {"data"});
  const proto::CommitWriteRequest aborted = OpenObject("aborted", {"data"});
  proto::AbortWriteRequest abort;
  Call(committed);
  abort.set_write_id(committed.write_id());
  EXPECT_EQ(Call(abort).state(), proto::OPERATION_COMMITTED);
  abort.set_write_id(aborted.write_id());
  EXPECT_EQ(Call(abort).state(), proto::OPERATION_ABORTED);
  EXPECT_TRUE(absl::IsAborted(Try(aborted).status()));
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
}

TEST_F(WritesTest, ARetryDoesNotUndoALaterChange) {
  const proto::MetaRequest commit = Wrap(OpenObject("key", {"old"}));
  proto::DeleteObjectsRequest delete_request;
  delete_request.set_bucket(kBucket);
  delete_request.add_keys("key");
  const proto::MetaRequest deletion = Wrap(delete_request);
  const absl::StatusOr<std::string> first_response = Run(commit);
  ASSERT_TRUE(Run(deletion).ok());
  PutObject("key", "new");

  AdvanceTime(1min);
  EXPECT_EQ(Run(commit), first_response);
  EXPECT_TRUE(Run(deletion).ok());
  EXPECT_EQ(LookUp("key").object().etag(), "etag of new");

  AdvanceTime(2 * kResultRetention);
  CollectAllGarbage();
  EXPECT_TRUE(absl::IsOutOfRange(Run(deletion).status()));
  EXPECT_EQ(LookUp("key").object().etag(), "etag of new");
}

TEST_F(WritesTest, AWriterClockThatJumpsAheadAndBackLocksNobodyOut) {
  AdvanceTime(24h * 365);
  CollectAllGarbage();
  PutObject("written in the future");
  AdvanceTime(2 * kResultRetention);
  CollectAllGarbage();
  AdvanceTime(1s - 24h * 365 - 2 * kResultRetention);
  PutObject("key");
  OpenObject("abandoned", {"data"});
  AdvanceTime(2 * kDefaultWriteTimeout);
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().pending_copy_count(), 0);
}

TEST_F(WritesTest, AnAbandonedWriteExpiresAndATouchedOneDoesNot) {
  const proto::CommitWriteRequest abandoned = OpenObject("abandoned", {"data"});
  const proto::CommitWriteRequest touched = OpenObject("touched", {"data"});
  AdvanceTime(kDefaultWriteTimeout - 1s);
  proto::OpenWriteRequest touch;
  touch.set_write_id(touched.write_id());
  Call(touch);
  AdvanceTime(2s);
  CollectAllGarbage();
  EXPECT_FALSE(Try(abandoned).ok());
  EXPECT_EQ(Call(touched).outcome(), proto::OBJECT_OK);

  AdvanceTime(2 * kResultRetention);
  CollectAllGarbage();
  EXPECT_TRUE(state().List<proto::OperationRecord>(MakeKey(Table::kOperation)).empty());
  EXPECT_FALSE(Try(abandoned).ok());
}

TEST_F(WritesTest, ACopyOfARestartedNodeCountsOnlyIfItsReconcileFoundAllOfIt) {
  const proto::CommitWriteRequest commit = OpenObject("key", {"data"});
  RestartNode(0);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  proto::ReconcileNodeRequest reconcile = MakeReconcile(0);
  reconcile.add_present_pending_copy_ids(commit.blocks(0).copies(0).copy_id());
  Call(reconcile);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  reconcile.add_present_pending_lengths(commit.blocks(0).length() - 1);
  Call(reconcile);
  EXPECT_TRUE(absl::IsAborted(Try(commit).status()));
  reconcile.set_present_pending_lengths(0, commit.blocks(0).length());
  Call(reconcile);
  EXPECT_EQ(Call(commit).outcome(), proto::OBJECT_OK);
}

TEST_F(WritesTest, RefusesBlocksWithoutThreeListedCopiesOnDistinctNodes) {
  const proto::CommitWriteRequest valid = OpenObject("key", {"data"});
  std::vector<proto::CommitWriteRequest> invalid(4, valid);
  invalid[0].mutable_blocks(0)->mutable_copies()->RemoveLast();
  *invalid[1].mutable_blocks(0)->mutable_copies(1) = valid.blocks(0).copies(0);
  invalid[2].mutable_blocks(0)->mutable_copies(2)->set_copy_id(MakeId());
  *invalid[3].add_blocks() = valid.blocks(0);
  invalid[3].mutable_blocks(1)->set_block_id(MakeId());
  for (const auto& commit : invalid) EXPECT_FALSE(Try(commit).ok());
  EXPECT_EQ(Call(valid).outcome(), proto::OBJECT_OK);
}

TEST_F(WritesTest, PreconditionsDecideAndAFailedOneAbortsTheWrite) {
  const auto put = [&](bool if_absent, const std::string& if_match) {
    proto::CommitWriteRequest commit = OpenObject("key", {"data"});
    commit.mutable_precondition()->set_if_absent(if_absent);
    commit.mutable_precondition()->set_if_match(if_match);
    return Call(commit).outcome();
  };
  EXPECT_EQ(put(false, "*"), proto::OBJECT_NO_SUCH_KEY);
  EXPECT_EQ(put(true, ""), proto::OBJECT_OK);
  EXPECT_EQ(put(true, ""), proto::OBJECT_PRECONDITION_FAILED);
  EXPECT_EQ(put(false, "other"), proto::OBJECT_PRECONDITION_FAILED);
  EXPECT_EQ(put(false, "etag of data"), proto::OBJECT_OK);
  EXPECT_EQ(GetSpace().pending_copy_count(), 0);
}

TEST_F(WritesTest, ALargeObjectIsReleasedInBoundedSteps) {
  Call(OpenObject("key", std::vector<std::string>(600, "x")));
  DeleteObject("key");
  EXPECT_EQ(LookUp("key").outcome(), proto::OBJECT_NO_SUCH_KEY);
  EXPECT_GT(GetSpace().replicated_block_count(), 0);
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 1800);
}

TEST_F(WritesTest, MultipartUploadKeepsOnlyTheListedParts) {
  proto::CreateUploadRequest create;
  create.set_bucket(kBucket);
  create.set_key("key");
  create.set_upload_id(MakeId());
  Call(create);
  const auto put_part = [&](uint32_t part_number, const std::string& payload) {
    proto::CommitWriteRequest commit = OpenObject("key", {payload});
    commit.set_upload_id(create.upload_id());
    commit.set_part_number(part_number);
    return Call(commit).outcome();
  };
  put_part(1, "replaced");
  put_part(1, "a");
  put_part(2, "unlisted");
  put_part(3, "ccc");

  proto::CompleteUploadRequest complete;
  complete.set_bucket(kBucket);
  complete.set_key("key");
  complete.set_upload_id(create.upload_id());
  for (const auto& [number, etag] : {std::pair(1, "etag of replaced"), {3, "etag of ccc"}}) {
    complete.add_parts()->set_part_number(number);
    complete.mutable_parts()->rbegin()->set_etag(etag);
  }
  EXPECT_EQ(Call(complete).outcome(), proto::OBJECT_INVALID_PART);
  complete.mutable_parts(0)->set_etag("etag of a");
  EXPECT_EQ(Call(complete).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(LookUp("key").object().size(), 4);
  EXPECT_EQ(GetSpace().replicated_bytes(), 4);
  EXPECT_EQ(put_part(4, "late"), proto::OBJECT_NO_SUCH_UPLOAD);
}

TEST_F(WritesTest, OnlyAnEmptyBucketIsDeletedAndAWriteIntoItThenFails) {
  proto::DeleteBucketRequest request;
  request.set_bucket(kBucket);
  PutObject("key");
  EXPECT_EQ(Call(request).outcome(), proto::OBJECT_BUCKET_NOT_EMPTY);
  DeleteObject("key");
  const proto::CommitWriteRequest commit = OpenObject("late", {"data"});
  EXPECT_EQ(Call(request).outcome(), proto::OBJECT_OK);
  EXPECT_EQ(Call(commit).outcome(), proto::OBJECT_NO_SUCH_BUCKET);
}

TEST_F(WritesTest, AMalformedRequestChangesNothing) {
  const MemoryKeyValueStore before = store_;
  proto::MetaRequest request = Wrap(proto::OpenWriteRequest());
  EXPECT_THAT(Run(request).status().ToString(), testing::HasSubstr("expected 16"));
  request.set_body("\xff\xff");
  EXPECT_THAT(Run(request).status().ToString(), testing::HasSubstr("malformed"));
  EXPECT_EQ(store_.entries(), before.entries());
}

}  // namespace
}  // namespace stripeline::metadata
