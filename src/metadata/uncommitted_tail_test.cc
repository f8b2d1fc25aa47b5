#include "metadata/blocks.h"
#include "metadata/history.h"
#include "metadata/packed_block_test_support.h"

namespace stripeline::metadata {
namespace {

class UncommittedTailTest : public MetadataTest {
 protected:
  TestPackedBlock CreateBlock() {
    TestPackedBlock block(OpenObject("unused", {"payload"}));
    Call(block.Append({{EncodeHex(block.id()), "contents"}}));
    return block;
  }

  void SealBlock(const std::string& block_id, bool is_abandoned) {
    proto::CommitAppendsRequest request;
    request.add_sealed_block_ids(block_id);
    if (is_abandoned) request.add_abandoned_block_ids(block_id);
    Call(request);
  }

  std::vector<std::string> ListSparseBlockIds() {
    std::vector<std::string> block_ids;
    proto::ListSparseBlocksRequest request;
    request.set_limit(1);
    do {
      const proto::ListBlocksResponse page = Call(request);
      for (const proto::BlockRecord& block : page.blocks()) block_ids.push_back(block.block_id());
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
    return block_ids;
  }
};

TEST_F(UncommittedTailTest, EveryBlockButACleanlyClosedOneAwaitsCompaction) {
  const std::string closed_id = CreateBlock().id();
  SealBlock(closed_id, /*is_abandoned=*/false);
  const std::string abandoned_id = CreateBlock().id();
  SealBlock(abandoned_id, /*is_abandoned=*/true);
  TestPackedBlock refused = CreateBlock();
  proto::SealBlocksRequest seal;
  seal.add_block_ids(refused.id());
  Call(seal);
  EXPECT_EQ(Call(refused.Append({{"late", "contents"}})).refused_block_ids_size(), 1);
  const std::string orphaned_id = CreateBlock().id();
  EXPECT_THAT(ListSparseBlockIds(), testing::ElementsAre(abandoned_id, refused.id()));
  AdvanceTime(11min);
  CollectAllGarbage();
  EXPECT_THAT(ListSparseBlockIds(), testing::ElementsAre(abandoned_id, refused.id(), orphaned_id));
  DeleteObject(EncodeHex(abandoned_id));
  EXPECT_THAT(ListSparseBlockIds(), testing::ElementsAre(refused.id(), orphaned_id));
}

TEST_F(UncommittedTailTest, AppendsThatARollbackMayHaveLostGetTheQuarantine) {
  environment_.quarantine_duration = 72h;
  const std::string block_id = CreateBlock().id();
  StartBranch(store_, 1, MakeId());
  AdvanceTime(11min);
  CollectAllGarbage();
  EXPECT_EQ(state().GetBlock(block_id).first_deleted_at_unix_ms(),
            environment_.now_unix_ms + ToMilliseconds(72h));
}

TEST_F(UncommittedTailTest, ARunningGatewayDoesNotShortenTheQuarantineOfLostAppends) {
  environment_.quarantine_duration = 72h;
  TestPackedBlock refused = CreateBlock();
  refused.Append({{"lost", "contents"}});
  const std::string abandoned_id = CreateBlock().id();
  const std::string closed_id = CreateBlock().id();
  StartBranch(store_, 1, MakeId());
  const int64_t end_unix_ms = environment_.now_unix_ms + ToMilliseconds(72h);

  EXPECT_EQ(Call(refused.Append({{"late", "contents"}})).refused_block_ids_size(), 1);
  SealBlock(abandoned_id, /*is_abandoned=*/true);
  SealBlock(closed_id, /*is_abandoned=*/false);
  AdvanceTime(11min);
  CollectAllGarbage();
  SealBlock(refused.id(), /*is_abandoned=*/true);  // The record of its write has expired.
  for (const std::string& block_id : {refused.id(), abandoned_id, closed_id}) {
    EXPECT_EQ(state().GetBlock(block_id).first_deleted_at_unix_ms(), end_unix_ms);
  }
}

TEST_F(UncommittedTailTest, ABlockWhoseCreationARollbackMayHaveLostGetsTheQuarantine) {
  environment_.quarantine_duration = 72h;
  TestPackedBlock refused(OpenObject("unused", {"payload"}));
  refused.Append({{"lost", "contents"}});
  const std::string abandoned_id = OpenObject("unused", {"payload"}).write_id();
  const std::string closed_id = OpenObject("unused", {"payload"}).write_id();
  StartBranch(store_, 1, MakeId());

  EXPECT_EQ(Call(refused.Append({{"late", "contents"}})).refused_block_ids_size(), 1);
  SealBlock(refused.id(), /*is_abandoned=*/true);
  SealBlock(abandoned_id, /*is_abandoned=*/true);
  SealBlock(closed_id, /*is_abandoned=*/false);
  EXPECT_EQ(GetSpace().pending_copy_count(), 0);
  ReportKeptFiles();
  AdvanceTime(71h);
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  AdvanceTime(2h);
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 9);
}

TEST_F(UncommittedTailTest, ARefusedFirstAppendNeedsNoQuarantine) {
  environment_.quarantine_duration = 72h;
  TestPackedBlock block(OpenObject("unused", {"payload"}));
  StartBranch(store_, 1, MakeId());
  RestartNode(block.written().copies(0).node_id());
  EXPECT_EQ(Call(block.Append({{"key", "contents"}})).refused_block_ids_size(), 1);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
}

}  // namespace
}  // namespace stripeline::metadata
