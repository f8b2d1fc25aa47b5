#include <algorithm>

#include "metadata/metadata_test_support.h"
#include "metadata/placement_page.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class PlacementScanTest : public MetadataTest {
 protected:
  static proto::ScanPlacementsRequest MakeRequest(NodeId node) {
    proto::ScanPlacementsRequest request;
    request.set_node_id(node);
    return request;
  }

  // Returns one text for each block of all pages, such as "piece 3 with spares on 3 7 11".
  std::vector<std::string> ScanAll(proto::ScanPlacementsRequest request) {
    std::vector<std::string> texts;
    const auto describe = [&](const BlockPlacement& block) {
      std::string& text = texts.emplace_back(
          block.is_piece ? absl::StrCat("piece ", block.copies[0].piece_index) : "block");
      absl::StrAppend(&text, block.stripe_has_spares ? " with spares" : "", " on");
      for (const CopyPlacement& copy : block.copies) {
        absl::StrAppend(&text, " ", copy.node, copy.state == proto::COPY_DAMAGED ? "!" : "");
      }
    };
    do {
      const proto::PlacementPage page = Call(request);
      EXPECT_TRUE(VisitPlacements(page, describe).ok());
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
    return texts;
  }
};

TEST_F(PlacementScanTest, ListsEveryCopyOfTheBlocksOnANode) {
  PutObject("a", "payload", /*first_node=*/0);
  PutObject("b", "payload", /*first_node=*/4);
  OpenObject("pending", {"payload"}, /*first_node=*/4);
  proto::ScanPlacementsRequest request = MakeRequest(4);
  request.set_limit(1);
  EXPECT_THAT(ScanAll(request), ElementsAre("block on 0 4 8", "block on 4 8 12"));
  request.add_disk_indexes(1);
  EXPECT_THAT(ScanAll(request), IsEmpty());
}

TEST_F(PlacementScanTest, AdjacentRangesListEachBlockOnce) {
  PutObject("a");
  const std::string middle_id = PutObject("b").copies(0).copy_id();
  PutObject("c");
  proto::ScanPlacementsRequest request = MakeRequest(0);
  request.set_end_token(middle_id);
  EXPECT_THAT(ScanAll(request), SizeIs(1));
  request.set_page_token(middle_id);
  EXPECT_THAT(ScanAll(request), IsEmpty());
  request.clear_end_token();
  EXPECT_THAT(ScanAll(request), SizeIs(2));
}

TEST_F(PlacementScanTest, APieceNamesItsStripe) {
  const std::string stripe_id = CommitStripe(/*reclaim_spares=*/false);
  EXPECT_THAT(ScanAll(MakeRequest(20)), ElementsAre("piece 13 with spares on 20"));
  EXPECT_EQ(Call(MakeRequest(20)).protection_group_ids(), stripe_id);
}

TEST_F(PlacementScanTest, ListsTheDamagedBlocksWithoutANode) {
  PutObject("a");
  ReportBadCopy(5, PutObject("b", "payload", /*first_node=*/1).copies(1).copy_id());
  EXPECT_THAT(ScanAll({}), ElementsAre("block on 1 5! 9"));
}

TEST_F(PlacementScanTest, InconsistentColumnsAreRefused) {
  PutObject("a");
  proto::PlacementPage page = Call(MakeRequest(0));
  page.mutable_states()->RemoveLast();
  EXPECT_TRUE(absl::IsInvalidArgument(VisitPlacements(page, [](const auto&) { FAIL(); })));
}

}  // namespace
}  // namespace stripeline::metadata
