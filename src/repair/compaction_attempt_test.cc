#include "repair/compaction_attempt.h"

#include "coding/fingerprint.h"
#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"
#include "metadata/packed_block_test_support.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

using testing::HasSubstr;

proto::CopyReport MakeCopyReport(std::string_view payload) {
  PieceDigester digester;
  digester.Update(payload);
  proto::CopyReport report;
  report.set_length(digester.length());
  report.set_crc32c(digester.crc32c());
  report.set_fingerprint(digester.GetFingerprint());
  return report;
}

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

  proto::CommitCompactionRequest ShortenBlock() { return RunAttempt({.blocks = {{packed_.id()}}}); }

  // Opens an attempt, plays its nodes and returns its commit.
  proto::CommitCompactionRequest RunAttempt(const CompactionInputs& inputs) {
    CompactionAttempt attempt = CompactionAttempt::Create(inputs, Call(inputs.MakeLookup()),
                                                          {.topology = &topology_}, RawId::Generate)
                                    .value();
    Call(attempt.MakeOpenRequest(kEpoch));
    for (const CompactionAttempt::Shortening& shortening : attempt.shortenings()) {
      const proto::ShortenCopyRequest& request = shortening.request;
      std::string payload;
      for (const auto& part : ListShortenedSources(request)) {
        const ByteRanges ranges = DecodeRanges(part.kept_runs()).value();
        for (const ByteRange& range : ranges) {
          payload += payloads_.at(part.source().block_id()).substr(range.begin, range.length());
        }
      }
      proto::ShortenCopyResponse response;
      response.set_incarnation(1);
      *response.mutable_report() =
          MakeCopyReport(payloads_[request.output().block_id()] = payload + request.trailer());
      attempt.AddShortenedCopy(shortening, response);
    }
    return attempt.MakeCommit(kEpoch, attempt.plan() == nullptr
                                          ? PlanResult()
                                          : RunPlan(*attempt.plan(), attempt.GetBindings()));
  }

  PlanResult RunPlan(const Plan& plan, const PlanBindings& bindings) {
    std::vector<std::string_view> sources;
    sources.reserve(bindings.inputs.size());
    for (const InputBinding& input : bindings.inputs) {
      sources.emplace_back(payloads_.at(input.block_id.ToBytes()));
    }
    const InputMatrix coefficients = ComputeOutputCoefficients(plan);
    PlanResult result;
    for (size_t row = 0; row < plan.outputs.size(); ++row) {
      proto::OutputCopy output;
      output.set_block_id(bindings.outputs[row].block_id.ToBytes());
      output.set_copy_id(bindings.outputs[row].copy_id.ToBytes());
      const std::string& payload = payloads_[output.block_id()] = CombinePieces(
          std::span(coefficients[row]).first(sources.size()), sources, plan.outputs[row].length);
      output.set_length(payload.size());
      result.copies.push_back(
          MakeVerifiedCopy(output, plan.outputs[row].node, 1, MakeCopyReport(payload)));
    }
    return result;
  }

  std::string ReadObject(const std::string& key) {
    const proto::LookupObjectResponse found = LookUp(key);
    const proto::Extent& extent = found.object().extents(0);
    const auto offset =
        OriginMap::FromBlock(found.blocks(0)).FindStoredOffset(extent.offset(), extent.length());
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

  Topology topology_ = *BuildTopology(
      {{.count = 6, .nodes_per_rack = kNodesPerRack, .node_rate = 1e8, .uplink_rate = 1e7}});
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

// Also a second block on the same nodes, with the objects "w" to "z", of which "w" is deleted.
class MergeTest : public CompactionTest {
 protected:
  MergeTest() {
    auto request = other_.Append({{"w", "ONE"}, {"x", "TWO"}, {"y", "THREE"}, {"z", "FOUR"}});
    request.add_sealed_block_ids(other_.id());
    Call(request);
    payloads_[other_.id()] = other_.bytes();
    DeleteObject("w");
  }

  proto::CommitCompactionRequest MergeBlocks() {
    return RunAttempt({.blocks = {{packed_.id(), other_.id()}}});
  }

  std::string FindBlockId(const std::string& key) { return LookUp(key).blocks(0).block_id(); }

  TestPackedBlock other_{OpenObject("unused", {"payload"})};
};

TEST_F(MergeTest, ObjectsAndDeletesFollowAMergeAndTwoCompactions) {
  const auto commit = MergeBlocks();
  DeleteObject("y");
  ASSERT_EQ(Call(commit).cause(), "");
  EXPECT_EQ(GetSpace().replicated_block_count(), 1);
  DeleteObject("a");
  for (const char* deleted_key : {"c", "d", "x"}) {
    EXPECT_EQ(ReadObject("z"), "FOUR");
    DeleteObject(deleted_key);
    ASSERT_EQ(Call(RunAttempt({.blocks = {{FindBlockId("z")}}})).cause(), "");
  }
  EXPECT_EQ(ReadObject("z"), "FOUR");
  EXPECT_TRUE(LookUp("z").blocks(0).origin().merged().empty());
  DeleteObject("z");
  EXPECT_EQ(GetSpace().live_copy_bytes(), 0);
}

TEST_F(MergeTest, ASourceMayDieDuringTheAttempt) {
  const auto commit = MergeBlocks();
  for (const char* key : {"a", "c", "d"}) DeleteObject(key);
  ASSERT_EQ(Call(commit).cause(), "");
  EXPECT_EQ(ReadObject("x"), "TWO");
}

TEST_F(MergeTest, ACommitThatLacksOrMisplacesAnOriginalIsRefused) {
  auto incomplete = ShortenBlock();
  incomplete.mutable_blocks(0)->add_merged_source_block_ids(other_.id());
  EXPECT_THAT(Call(incomplete).cause(), HasSubstr("has live bytes"));
  auto overlapping = MergeBlocks();
  overlapping.mutable_blocks(0)->mutable_origin()->mutable_merged(1)->set_stored_offset(1);
  EXPECT_THAT(Call(overlapping).cause(), HasSubstr("stored_offset"));
  auto dedicated = MergeBlocks();
  dedicated.mutable_blocks(0)->add_merged_source_block_ids(PutObject("video").block_id());
  EXPECT_THAT(Call(dedicated).cause(), HasSubstr("is dedicated"));
}

TEST_F(MergeTest, AnUnreadableMergedBlockIsReplacedOneOriginalAtATime) {
  const proto::ShortenedBlock first = ShortenBlock().blocks(0);
  const proto::ShortenedBlock second = RunAttempt({.blocks = {{other_.id()}}}).blocks(0);
  const proto::ShortenedBlock merged_file = MergeBlocks().blocks(0);
  const auto commit = MergeBlocks();
  ASSERT_EQ(Call(commit).cause(), "");
  store_.Put(std::string(kDeletesFrozenKey), "freeze");
  for (const auto& copy : commit.blocks(0).copies()) ReportBadCopy(copy.node_id(), copy.copy_id());
  EXPECT_EQ(OfferCopy(merged_file, 0), 0);
  EXPECT_TRUE(state().Contains(
      MakeKey(Table::kProposal, merged_file.copies(0).node_id(), merged_file.copies(0).copy_id())));
  EXPECT_EQ(OfferCopy(first, 0), 1);
  EXPECT_EQ(FindBlockId("c"), first.copies(0).block_id());
  EXPECT_EQ(FindBlockId("x"), commit.blocks(0).copies(0).block_id());
  EXPECT_EQ(OfferCopy(second, 0), 1);
  EXPECT_EQ(ReadObject("c") + ReadObject("x"), "thirdTWO");
  EXPECT_EQ(GetSpace().replicated_block_count(), 2);
}

// Also a stripe of the objects "0" to "9", of which "3" and "7" are deleted, and a donor with the
// same nodes and bytes, whose objects are "donor0" to "donor9".
class StripeUpdateTest : public CompactionTest {
 protected:
  StripeUpdateTest() {
    donor_id_ = AddStripe();
    for (int index = 0; index < kDataPieceCount; ++index) RenameToDonor(std::to_string(index));
    base_id_ = AddStripe();
    DeleteObject("3");
    DeleteObject("7");
    PurgeAllTombstones();
  }

  std::string AddStripe() {
    std::string stripe_id = CommitStripe();
    std::vector<std::string_view> sources;
    for (int index = 0; index < kStripePieceCount; ++index) {
      const proto::BlockRecord piece = GetPiece(stripe_id, index);
      std::string& payload = payloads_[piece.block_id()];
      if (index < kDataPieceCount) {
        sources.emplace_back(payload.assign(piece.length(), static_cast<char>('a' + index)));
      } else {
        payload =
            CombinePieces(GetParityCoefficients(index - kDataPieceCount), sources, piece.length());
      }
    }
    return stripe_id;
  }

  // CommitStripe always writes the same keys.
  void RenameToDonor(const std::string& key) {
    store_.Put(MakeObjectKey(kBucket, "donor" + key), *store_.Get(MakeObjectKey(kBucket, key)));
    store_.Delete(MakeObjectKey(kBucket, key));
  }

  // Gives the base's slot `piece_index` to the block `source_index` of the stripe `source_id`.
  proto::CommitCompactionRequest FillSlot(uint8_t piece_index, const std::string& source_id,
                                          int source_index) {
    return RunAttempt({.blocks = {{GetPiece(source_id, source_index).block_id()}},
                       .base_stripe = ProtectionGroup::FromStripe(
                           state().GetStripeDetail(*state().FindStripe(base_id_))),
                       .piece_indexes = {piece_index}});
  }

  std::string donor_id_;
  std::string base_id_;
};

TEST_F(StripeUpdateTest, OnlyTheDeletedBlockAndTheOldParitiesAreGivenUp) {
  const proto::StripeDetail base = state().GetStripeDetail(*state().FindStripe(base_id_));
  AdvanceTime(1s);
  const auto commit = FillSlot(3, donor_id_, 3);
  DeleteObject("5");
  const proto::AttemptResult result = Call(commit);
  ASSERT_EQ(result.cause(), "");
  std::set<std::string> tombstoned_ids;
  for (const proto::CopyRecord& copy : result.tombstones()) tombstoned_ids.insert(copy.block_id());
  for (int index = 0; index < kStripePieceCount; ++index) {
    const proto::BlockRecord& old_piece = base.pieces(index);
    const bool is_shared = index != 3 && index < kDataPieceCount;
    EXPECT_EQ(tombstoned_ids.erase(old_piece.block_id()), is_shared ? 0 : 1);
    EXPECT_EQ(
        GetPiece(commit.attempt_id(), index).copies(0).copy_id() == old_piece.copies(0).copy_id(),
        is_shared);
  }
  EXPECT_TRUE(tombstoned_ids.empty());
  EXPECT_FALSE(state().FindStripe(base_id_));
  EXPECT_EQ(state().FindStripe(commit.attempt_id())->first_deleted_at_unix_ms(),
            base.stripe().first_deleted_at_unix_ms());
  EXPECT_TRUE(GetPiece(donor_id_, 3).deleted());
  EXPECT_EQ(ReadObject("donor3"), std::string(103, 'd'));
  EXPECT_EQ(Call(commit).state(), proto::OPERATION_COMMITTED);
}

TEST_F(StripeUpdateTest, OnlyTheFirstOfTwoUpdatesCommits) {
  const auto first = FillSlot(3, donor_id_, 3);
  const auto second = FillSlot(7, donor_id_, 7);
  EXPECT_EQ(Call(first).cause(), "");
  EXPECT_THAT(Call(second).cause(), HasSubstr("base stripe is retired"));
}

TEST_F(StripeUpdateTest, AnUpdateThatWouldBreakAPromiseIsRefused) {
  EXPECT_THAT(Call(FillSlot(4, donor_id_, 4)).cause(), HasSubstr("holds a live block"));
  EXPECT_THAT(Call(FillSlot(3, base_id_, 4)).cause(), HasSubstr("another slot"));
  EXPECT_THAT(Call(FillSlot(3, donor_id_, 4)).cause(), HasSubstr("would hold two pieces"));
  auto outside = FillSlot(3, donor_id_, 3);
  outside.mutable_blocks(0)->set_piece_index(kDataPieceCount);
  EXPECT_THAT(Call(outside).cause(), HasSubstr("data slot"));
  dead_nodes_ = {9};
  EXPECT_THAT(Call(FillSlot(3, donor_id_, 3)).cause(), HasSubstr("unavailable"));
  dead_nodes_.clear();
  payloads_.at(GetPiece(base_id_, 12).block_id())[0] ^= 1;
  EXPECT_THAT(Call(FillSlot(3, donor_id_, 3)).cause(), HasSubstr("fingerprint"));
  EXPECT_TRUE(state().FindStripe(base_id_));
}

TEST_F(StripeUpdateTest, ALiveBlockMayBeShortenedInItsOwnSlotUnlessItIsTheLast) {
  const auto first = FillSlot(4, base_id_, 4);
  ASSERT_EQ(Call(first).cause(), "");
  base_id_ = first.attempt_id();
  EXPECT_EQ(ReadObject("4"), std::string(104, 'e'));
  const auto second = FillSlot(4, base_id_, 4);
  for (const char* key : {"0", "1", "2", "5", "6", "8", "9"}) DeleteObject(key);
  EXPECT_THAT(Call(second).cause(), HasSubstr("no live block"));
}

}  // namespace
}  // namespace stripeline::metadata
