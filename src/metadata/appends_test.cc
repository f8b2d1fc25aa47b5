#include <functional>

#include "metadata/packed_block_test_support.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;

// Of a frame in the bucket "media" with a key of one byte.
constexpr uint64_t kHeaderLength = 52 + 5 + 1;

class AppendsTest : public MetadataTest {
 protected:
  TestPackedBlock OpenBlock(NodeId first_node = 0) {
    return TestPackedBlock(OpenObject("unused", {"unused"}, first_node));
  }

  std::string ReadObject(const TestPackedBlock& block, const std::string& key) {
    const proto::ObjectRecord object = LookUp(key).object();
    if (object.extents().empty()) return "absent";
    return block.bytes().substr(object.extents(0).offset(), object.extents(0).length());
  }
};

TEST_F(AppendsTest, ObjectsShareABlockThatGrowsWithEachCommit) {
  TestPackedBlock block = OpenBlock();
  Call(block.Append({{"a", "first"}, {"b", "second"}}));
  const proto::CommitAppendsRequest second = block.Append({{"c", "third"}});
  EXPECT_EQ(ReadObject(block, "c"), "absent");
  Call(second);
  EXPECT_EQ(ReadObject(block, "b"), "second");
  EXPECT_EQ(ReadObject(block, "c"), "third");
  const proto::LookupObjectResponse found = LookUp("c");
  EXPECT_EQ(found.object().key(), "c");
  EXPECT_EQ(found.object().size(), 5);
  EXPECT_EQ(found.object().etag(), EncodeHex("third"));
  EXPECT_EQ(found.blocks(0).fingerprint(), ComputeFingerprint(block.bytes()));
  EXPECT_EQ(GetSpace().live_copy_bytes(), 3 * block.bytes().size());
}

TEST_F(AppendsTest, AnAppendWritesOnlyItsObjectItsBlockItsResultAndOneCounterShard) {
  TestPackedBlock block = OpenBlock();
  // The summary of the block's keys changes until it covers their directory.
  for (char name = '0'; name <= '9'; ++name) Call(block.Append({{std::string("a/") + name, "x"}}));
  std::set<std::string> counter_keys;
  for (const char* key : {"a/b", "a/c"}) {
    BufferedTransaction transaction(store_);
    ASSERT_TRUE(RunTransaction(transaction, environment_, Wrap(block.Append({{key, "x"}}))).ok());
    std::multiset<char> tables;
    for (const auto& [store_key, value] : transaction.writes()) {
      tables.insert(store_key.front());
      if (store_key.front() == 'M') counter_keys.insert(store_key);
    }
    EXPECT_THAT(tables, ElementsAre('M', 'b', 'g', 'o'));
    transaction.CommitTo(store_);
  }
  EXPECT_EQ(counter_keys.size(), 2);
}

TEST_F(AppendsTest, NoAppendCommitsAfterAnyKindOfSeal) {
  const std::vector<std::function<void(TestPackedBlock&)>> events = {
      [&](TestPackedBlock& block) {
        proto::SealBlocksRequest request;
        request.add_block_ids(block.id());
        EXPECT_EQ(Call(request).blocks(0).length(), block.bytes().size());
      },
      [&](TestPackedBlock& block) { ReportBadCopy(0, block.written().copies(0).copy_id()); },
      [&](TestPackedBlock&) { RestartNode(0); },
      [&](TestPackedBlock&) { DeleteObject("a"); },
      [&](TestPackedBlock& block) { block.Append({{"x", "never committed"}}); },
      [&](TestPackedBlock&) {
        AdvanceTime(kResultRetention + 1s);
        CollectAllGarbage();
      }};
  for (const auto& event : events) {
    TestPackedBlock block = OpenBlock();
    Call(block.Append({{"a", "first"}}));
    event(block);
    const proto::CommitAppendsResponse response = Call(block.Append({{"b", "second"}}));
    EXPECT_THAT(response.refused_block_ids(), ElementsAre(block.id()));
    EXPECT_FALSE(response.results(0).has_change());
    EXPECT_EQ(ReadObject(block, "b"), "absent");
    EXPECT_FALSE(state().FindBlock(block.id()).value_or(proto::BlockRecord()).is_open());
  }
}

TEST_F(AppendsTest, ARefusedFirstAppendTombstonesTheCopies) {
  TestPackedBlock block = OpenBlock();
  RestartNode(4);
  EXPECT_EQ(Call(block.Append({{"a", "first"}})).refused_block_ids_size(), 1);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
}

TEST_F(AppendsTest, FramesOfFailedAndOverwrittenWritesCountAsDeleted) {
  TestPackedBlock block = OpenBlock();
  proto::CommitAppendsRequest request =
      block.Append({{"a", "1"}, {"a", "22"}, {"a", "333"}, {"b", "4444"}, {"c", "55555"}});
  request.mutable_writes(2)->mutable_precondition()->set_if_absent(true);
  request.mutable_writes(3)->set_write_id("malformed");
  const proto::CommitAppendsResponse response = Call(request);
  EXPECT_EQ(response.results(2).change().outcome(), proto::OBJECT_PRECONDITION_FAILED);
  EXPECT_EQ(response.results(3).error_code(), static_cast<int>(absl::StatusCode::kInvalidArgument));
  EXPECT_EQ(ReadObject(block, "a"), "22");
  const proto::BlockRecord before = state().GetBlock(block.id());
  EXPECT_EQ(before.deleted_bytes(), 3 * kHeaderLength + 1 + 3 + 4);

  DeleteObject("a");
  EXPECT_EQ(state().GetBlock(block.id()).version(), before.version());
  DeleteObject("c");
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
}

TEST_F(AppendsTest, AnObjectInTwoBlocksNeedsBothAppends) {
  TestPackedBlock first = OpenBlock();
  TestPackedBlock second = OpenBlock(1);
  proto::CommitAppendsRequest request = first.Append({{"a", "whole"}, {"b", "head"}});
  const proto::CommitAppendsRequest tail = second.Append({{"b", "tail"}});
  *request.add_appends() = tail.appends(0);
  *request.mutable_writes(1)->add_frames() = tail.writes(0).frames(0);
  RestartNode(1);
  Call(request);
  EXPECT_EQ(ReadObject(first, "a"), "whole");
  EXPECT_EQ(ReadObject(first, "b"), "absent");
  EXPECT_EQ(state().GetBlock(first.id()).deleted_bytes(), kHeaderLength + 4);
}

TEST_F(AppendsTest, ARetryReturnsTheFirstResponse) {
  TestPackedBlock block = OpenBlock();
  const proto::MetaRequest request = Wrap(block.Append({{"a", "old"}}));
  const absl::StatusOr<std::string> response = Run(request);
  Call(block.Append({{"a", "new"}}));
  EXPECT_EQ(Run(request), response);
  EXPECT_EQ(ReadObject(block, "a"), "new");
  EXPECT_TRUE(state().GetBlock(block.id()).is_open());
}

TEST_F(AppendsTest, RefusesOverlappingFramesAndFramesOfEarlierAppends) {
  TestPackedBlock block = OpenBlock();
  const proto::CommitAppendsRequest first = block.Append({{"a", "first"}});
  Call(first);
  proto::CommitAppendsRequest request = block.Append({{"b", "second"}, {"c", "third"}});
  *request.mutable_writes(1)->mutable_frames() = request.writes(0).frames();
  EXPECT_TRUE(absl::IsInvalidArgument(Try(request).status()));
  *request.mutable_writes(1)->mutable_frames() = first.writes(0).frames();
  EXPECT_FALSE(Call(request).results(1).has_change());
  EXPECT_TRUE(absl::IsInvalidArgument(Try(first.writes(0)).status()));
}

TEST_F(AppendsTest, ManyFramesAreReleasedInBoundedSteps) {
  TestPackedBlock block = OpenBlock();
  const std::vector<std::pair<std::string, std::string>> frames(800, {"key", "x"});
  proto::CommitAppendsRequest request = block.Append(frames);
  for (; request.writes_size() > 1; request.mutable_writes()->RemoveLast()) {
    *request.mutable_writes(0)->add_frames() = request.writes().rbegin()->frames(0);
  }
  Call(request);
  DeleteObject("key");
  EXPECT_EQ(GetSpace().replicated_block_count(), 1);
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().replicated_block_count(), 0);
}

TEST_F(AppendsTest, ADeleteOfManySmallObjectsReleasesThemAtOnce) {
  TestPackedBlock block = OpenBlock();
  std::vector<std::pair<std::string, std::string>> objects;
  proto::DeleteObjectsRequest deletion;
  deletion.set_bucket(kBucket);
  for (int index = 0; index < 800; ++index) {
    deletion.add_keys(objects.emplace_back(std::to_string(index), "x").first);
  }
  Call(block.Append(objects));
  Call(deletion);
  EXPECT_EQ(GetSpace().replicated_block_count(), 0);
}

TEST_F(AppendsTest, ASelectionByPrefixKnowsTheKeysOfAPackedBlock) {
  TestPackedBlock block = OpenBlock();
  Call(block.Append({{"audio/1", "first"}}));
  Call(block.Append({{"video/1", "second"}}));
  proto::SelectColdBlocksRequest request;
  request.set_prefix("photos/");
  EXPECT_EQ(Call(request).blocks_size(), 0);
  request.set_prefix("video/");
  const proto::SelectColdBlocksResponse page = Call(request);
  ASSERT_EQ(page.blocks_size(), 1);
  EXPECT_TRUE(page.blocks(0).has_prefix());
}

TEST_F(AppendsTest, ASharedBlockIsSelectedByEachOfItsBuckets) {
  proto::CreateBucketRequest creation;
  creation.set_bucket("media2");
  Call(creation);
  TestPackedBlock block = OpenBlock();
  proto::CommitAppendsRequest commit =
      block.Append({{"logs/1", "a"}, {"audio/1", "b"}, {"video/1", "c"}});
  commit.mutable_appends(0)->clear_bucket();
  commit.mutable_writes(0)->set_bucket("media2");
  Call(commit);
  const auto select = [&](const std::string& bucket, const std::string& prefix) {
    proto::SelectColdBlocksRequest request;
    request.set_bucket(bucket);
    request.set_prefix(prefix);
    const proto::SelectColdBlocksResponse page = Call(request);
    if (page.blocks().empty()) return "no";
    return prefix.empty() || page.blocks(0).has_prefix() ? "yes" : "undecided";
  };
  EXPECT_STREQ(select("media", ""), "yes");
  EXPECT_STREQ(select("media", "logs/"), "undecided");
  EXPECT_STREQ(select("media2", "log"), "yes");
  EXPECT_STREQ(select("media2", "logs/2"), "undecided");
  EXPECT_STREQ(select("media2", "audio/"), "no");
  EXPECT_STREQ(select("medi", ""), "no");
  EXPECT_STREQ(select("media3", ""), "no");
}

TEST_F(AppendsTest, AnInfrequentAccessBlockIsInTheBacklogFromItsSealUntilItsDeletion) {
  TestPackedBlock hot_block = OpenBlock();
  Call(hot_block.Append({{"hot", "hot"}}));
  TestPackedBlock block = OpenBlock();
  proto::CommitAppendsRequest commit = block.Append({{"a", "first"}});
  commit.mutable_appends(0)->set_is_infrequent_access(true);
  Call(commit);
  proto::SelectColdBlocksRequest request;
  request.set_is_backlog_only(true);
  EXPECT_EQ(Call(request).blocks_size(), 0);
  proto::SealBlocksRequest seal;
  seal.add_block_ids(hot_block.id());
  seal.add_block_ids(block.id());
  Call(seal);
  ASSERT_EQ(Call(request).blocks_size(), 1);
  EXPECT_EQ(Call(request).blocks(0).block().block_id(), block.id());
  EXPECT_EQ(GetSpace().backlog_bytes(), block.bytes().size());
  Call(OpenObject("a", {"replacement"}));
  EXPECT_EQ(Call(request).blocks_size(), 0);
  EXPECT_EQ(GetSpace().backlog_block_count(), 0);
}

TEST_F(AppendsTest, ABlockIsAsOldAsItsLastAppend) {
  TestPackedBlock block = OpenBlock();
  Call(block.Append({{"a", "first"}}));
  proto::SelectColdBlocksRequest request;
  request.set_written_before_unix_ms(environment_.now_unix_ms);
  EXPECT_EQ(Call(request).blocks_size(), 1);
  AdvanceTime(1s);
  Call(block.Append({{"b", "second"}}));
  EXPECT_EQ(Call(request).blocks_size(), 0);
}

}  // namespace
}  // namespace stripeline::metadata
