#include "metadata/block_copies.h"
#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

class AdoptionTest : public MetadataTest {
 protected:
  void FreezeDeletes() { store_.Put(std::string(kDeletesFrozenKey), "freeze"); }

  // Offers `file` and returns its state in the copy index afterwards.
  proto::CopyState Offer(const proto::VerifiedCopy& file) {
    proto::OfferFilesRequest request;
    request.set_node_id(file.node_id());
    request.set_incarnation(file.incarnation());
    *request.add_files() = file;
    Call(request);
    return state().FindCopy(file.node_id(), file.copy_id()).value_or(proto::CopyRecord()).state();
  }
};

TEST_F(AdoptionTest, OnlyABlockThatLacksProtectionAdoptsAFile) {
  const proto::BlockRecord block = PutObject("key");
  proto::VerifiedCopy file = MakeReport(block, 20, MakeId());
  EXPECT_EQ(Offer(file), proto::COPY_STATE_UNSPECIFIED);
  ReportBadCopy(block.copies(0).node_id(), block.copies(0).copy_id());
  proto::VerifiedCopy other_contents = file;
  other_contents.mutable_fingerprint()->front() ^= 1;
  EXPECT_EQ(Offer(other_contents), proto::COPY_STATE_UNSPECIFIED);
  EXPECT_EQ(Offer(file), proto::COPY_LIVE);
}

TEST_F(AdoptionTest, ASurplusReplicaIsKeptWhileTheListedOnesMayNotExist) {
  const proto::BlockRecord block = PutObject("key");
  FreezeDeletes();
  const proto::VerifiedCopy file = MakeReport(block, 20, MakeId());
  EXPECT_EQ(Offer(file), proto::COPY_DAMAGED);

  proto::CommitRepairRequest drop;
  drop.set_epoch(kEpoch);
  drop.set_attempt_id(MakeId());
  drop.set_max_pieces_per_rack(4);
  proto::BlockRepair& repair = *drop.add_repairs();
  repair.set_block_id(block.block_id());
  repair.set_block_version(state().GetBlock(block.block_id()).version());
  repair.add_replaced()->set_node_id(20);
  repair.mutable_replaced(0)->set_copy_id(file.copy_id());
  EXPECT_THAT(Call(drop).cause(), testing::HasSubstr("would drop"));

  ReportBadCopy(block.copies(0).node_id(), block.copies(0).copy_id());
  EXPECT_EQ(Offer(file), proto::COPY_LIVE);
}

TEST_F(AdoptionTest, ANodeAddsABoundedNumberOfCopies) {
  const proto::BlockRecord block = PutObject("key");
  RestartNode(0);
  for (int index = 0; index < 20; ++index) Offer(MakeReport(block, 0, MakeId()));
  EXPECT_EQ(state().GetBlock(block.block_id()).copies_size(), 2 + 8);
  FreezeDeletes();
  for (int index = 0; index < 20; ++index) Offer(MakeReport(block, 20, MakeId()));
  EXPECT_EQ(state().GetBlock(block.block_id()).copies_size(), 2 + 8 + 8);
}

TEST_F(AdoptionTest, AProposedFileStaysWhileItsBlockIsUnreadable) {
  const proto::BlockRecord block = PutObject("key");
  for (const auto& copy : block.copies()) ReportBadCopy(copy.node_id(), copy.copy_id());
  proto::OfferFilesRequest offer;
  offer.set_node_id(20);
  offer.set_incarnation(1);
  proto::VerifiedCopy& file = *offer.add_files() = MakeReport(block, 20, MakeId());
  file.set_block_id(MakeId());
  (*offer.mutable_origins())[0].set_block_id(block.block_id());
  EXPECT_EQ(Call(offer).adopted_count(), 0);
  proto::ReconcileNodeRequest report = MakeReconcile(20);
  report.add_unknown_copy_ids(file.copy_id());
  Call(report);
  AdvanceTime(100h);
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  file.clear_block_id();
  EXPECT_EQ(Call(offer).needed_files_size(), 1);

  DeleteObject("key");
  AdvanceTime(1h);
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), kLiveReplicaCount + 1);
  EXPECT_EQ(Call(offer).needed_files_size(), 0);
}

TEST_F(AdoptionTest, FilesOfAnAttemptWhoseCommitWasLostAreAdopted) {
  const proto::BlockRecord piece = GetPiece(CommitStripe(), 0);
  const std::vector files = {MakeReport(piece, 21, MakeId()), MakeReport(piece, 22, MakeId())};
  OpenAttempt(MakeId(), files);
  EXPECT_EQ(Offer(files[0]), proto::COPY_PENDING);
  FreezeDeletes();
  EXPECT_EQ(Offer(files[0]), proto::COPY_SPARE);
  EXPECT_EQ(state().FindCopy(22, files[1].copy_id()).value_or(proto::CopyRecord()).state(),
            proto::COPY_TOMBSTONED);
  EXPECT_EQ(Offer(files[1]), proto::COPY_SPARE);
  EXPECT_EQ(CountBlockCopies(state().GetBlock(piece.block_id()), proto::COPY_SPARE), 2);
}

}  // namespace
}  // namespace stripeline::metadata
