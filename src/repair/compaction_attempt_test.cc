#include "repair/compaction_attempt.h"

#include "coding/fingerprint.h"
#include "metadata/block_copies.h"
#include "metadata/packed_block_test_support.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

using testing::HasSubstr;

// One sealed block with the objects "a" to "d", of which "b" is deleted.
class CompactionTest : public MetadataTest {
 protected:
  CompactionTest() {
    auto request = packed_.Append({{"a", "first"}, {"b", "second"}, {"c", "third"}, {"d", "last"}});
    request.add_sealed_block_ids(packed_.id());
    Call(request);
    payloads_[packed_.id()] = packed_.bytes();
    DeleteObject("b");
  }

  // Opens an attempt, plays its nodes and returns its commit.
  proto::CommitCompactionRequest ShortenBlock() {
    proto::LookupLiveRangesRequest lookup;
    lookup.add_block_ids(packed_.id());
    CompactionAttempt attempt =
        CompactionAttempt::Create({}, Call(lookup), {}, RawId::Generate).value();
    Call(attempt.MakeOpenRequest(kEpoch));
    for (const CompactionAttempt::Shortening& shortening : attempt.shortenings()) {
      const proto::ShortenCopyRequest& request = shortening.request;
      const ByteRanges ranges = DecodeRanges(request.kept_runs()).value();
      std::string payload;
      for (const ByteRange& range : ranges) {
        payload += payloads_.at(request.source().block_id()).substr(range.begin, range.length());
      }
      PieceDigester digester;
      digester.Update(payloads_[request.output().block_id()] = payload + request.trailer());
      proto::ShortenCopyResponse response;
      response.set_incarnation(1);
      response.mutable_report()->set_length(digester.length());
      response.mutable_report()->set_crc32c(digester.crc32c());
      response.mutable_report()->set_fingerprint(digester.GetFingerprint());
      attempt.AddShortenedCopy(shortening, response);
    }
    return attempt.MakeCommit(kEpoch, {});
  }

  std::string ReadObject(const std::string& key) {
    const proto::LookupObjectResponse found = LookUp(key);
    const proto::Extent& extent = found.object().extents(0);
    const auto offset =
        FindStoredOffset(GetKeptRanges(found.blocks(0)), extent.offset(), extent.length());
    return offset ? payloads_.at(found.blocks(0).block_id()).substr(*offset, extent.length()) : "";
  }

  uint32_t OfferCopy(const proto::ShortenedBlock& block, int copy_index) {
    proto::OfferFilesRequest request;
    request.set_node_id(block.copies(copy_index).node_id());
    request.set_incarnation(1);
    *request.add_files() = block.copies(copy_index);
    (*request.mutable_origins())[0] = block.origin();
    return Call(request).adopted_count();
  }

  TestPackedBlock packed_{OpenObject("unused", {"payload"})};
  std::map<std::string, std::string> payloads_;  // By block ID.
};

TEST_F(CompactionTest, ObjectsAndLateDeletesFollowTwoCompactions) {
  const auto commit = ShortenBlock();
  DeleteObject("a");
  ASSERT_EQ(Call(commit).cause(), "");
  EXPECT_EQ(ReadObject("c"), "third");
  EXPECT_EQ(Call(proto::ListSparseBlocksRequest()).blocks_size(), 1);
  DeleteObject("c");
  ASSERT_EQ(Call(ShortenBlock()).cause(), "");
  EXPECT_EQ(ReadObject("d"), "last");
  EXPECT_EQ(Call(proto::ListSparseBlocksRequest()).blocks_size(), 0);
  DeleteObject("d");
  EXPECT_EQ(GetSpace().live_copy_bytes(), 0);
}

TEST_F(CompactionTest, OnlyTheFirstOfTwoAttemptsCommits) {
  const auto first = ShortenBlock();
  const auto second = ShortenBlock();
  EXPECT_EQ(Call(first).state(), proto::OPERATION_COMMITTED);
  EXPECT_EQ(Call(second).state(), proto::OPERATION_ABORTED);
  EXPECT_EQ(Call(first).state(), proto::OPERATION_COMMITTED);
  EXPECT_EQ(ReadObject("d"), "last");
}

TEST_F(CompactionTest, ACommitThatLacksLiveBytesOrProtectionIsRefused) {
  auto shifted = ShortenBlock();
  shifted.mutable_blocks(0)->mutable_origin()->set_kept_runs(0, 1);
  EXPECT_THAT(Call(shifted).cause(), HasSubstr("has live bytes"));
  auto unequal = ShortenBlock();
  unequal.mutable_blocks(0)->mutable_copies(2)->set_crc32c(0);
  EXPECT_THAT(Call(unequal).cause(), HasSubstr("does not match"));
  dead_nodes_.insert(0);
  EXPECT_THAT(Call(ShortenBlock()).cause(), HasSubstr("three replicas"));
  EXPECT_EQ(LookUp("a").blocks(0).block_id(), packed_.id());
}

TEST_F(CompactionTest, AShortenedFileReplacesOnlyAnUnreadableBlock) {
  const proto::ShortenedBlock shortened = ShortenBlock().blocks(0);
  store_.Put(std::string(kDeletesFrozenKey), "freeze");
  for (const proto::SyncedCopy& copy : packed_.written().copies()) {
    EXPECT_EQ(OfferCopy(shortened, 0), 0);
    ReportBadCopy(copy.node_id(), copy.copy_id());
  }
  for (int index = 0; index < kLiveReplicaCount; ++index) {
    EXPECT_EQ(Call(proto::ListDamagedBlocksRequest()).blocks_size(), 1);
    EXPECT_EQ(OfferCopy(shortened, index), 1);
  }
  EXPECT_EQ(CountBlockCopies(LookUp("c").blocks(0), proto::COPY_LIVE), kLiveReplicaCount);
  EXPECT_EQ(ReadObject("c"), "third");
}

}  // namespace
}  // namespace stripeline::metadata
