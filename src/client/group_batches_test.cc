#include "client/group_batches.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

constexpr GroupId kGroupCount = 3;

std::vector<std::string> GenerateIds(const std::vector<GroupId>& owners) {
  std::vector<std::string> ids;
  ids.reserve(owners.size());
  for (const GroupId owner : owners) ids.push_back(BlockId::Generate(owner).ToBytes());
  return ids;
}

template <typename Request>
std::vector<BatchPart<Request>> SplitBlockIds(const std::vector<std::string>& ids) {
  Request request;
  request.mutable_block_ids()->Add(ids.begin(), ids.end());
  return SplitBatch(std::move(request), kGroupCount).value();
}

TEST(GroupBatchesTest, SplitsEveryListAndKeepsTheOtherFields) {
  const std::vector<std::string> ids = GenerateIds({2, 0, 2});
  proto::PurgeCopiesRequest request;
  for (const std::string& id : ids) request.add_copies()->set_copy_id(id);
  request.add_unconfirmed_copy_ids(ids[1]);
  request.add_kept_copy_ids(ids[2]);
  request.set_is_node_down(true);
  const auto parts = SplitBatch(request, kGroupCount).value();
  ASSERT_EQ(parts.size(), 2);
  EXPECT_EQ(parts[0].group, 2);
  EXPECT_THAT(parts[0].indexes, ElementsAre(0, 2));
  EXPECT_THAT(parts[0].request.kept_copy_ids(), ElementsAre(ids[2]));
  EXPECT_THAT(parts[0].request.unconfirmed_copy_ids(), ElementsAre());
  EXPECT_THAT(parts[1].request.unconfirmed_copy_ids(), ElementsAre(ids[1]));
  EXPECT_TRUE(parts[0].request.is_node_down() && parts[1].request.is_node_down());
}

TEST(GroupBatchesTest, RefusesAnIdOfAGroupThatIsNotConfigured) {
  proto::LookupBlocksRequest request;
  request.add_block_ids(BlockId::Generate(kGroupCount).ToBytes());
  EXPECT_TRUE(absl::IsFailedPrecondition(SplitBatch(request, kGroupCount).status()));
}

TEST(GroupBatchesTest, JoinsInRequestOrderAroundUnknownAndForwardedBlocks) {
  const std::vector<std::string> ids = GenerateIds({1, 0, 1, 0, 1});
  auto parts = SplitBlockIds<proto::LookupBlocksRequest>(ids);
  proto::LookupBlocksResponse first;  // Lacks ids[0].
  first.add_blocks()->mutable_origin()->set_block_id(ids[2]);
  first.add_blocks()->set_block_id(ids[4]);
  proto::LookupBlocksResponse second;
  second.add_blocks()->set_block_id(ids[1]);
  second.add_blocks()->set_block_id(ids[3]);
  const auto joined = JoinBatch<proto::LookupBlocksRequest>(parts, {first, second}).value();
  std::vector<std::string> joined_ids;
  for (const auto& block : joined.blocks()) joined_ids.push_back(GetOriginalId(block));
  EXPECT_THAT(joined_ids, ElementsAreArray(ids.begin() + 1, ids.end()));

  const absl::Status error = absl::DeadlineExceededError("down");
  EXPECT_EQ(JoinBatch<proto::LookupBlocksRequest>(parts, {first, error}).status(), error);
}

TEST(GroupBatchesTest, EndsBeforeTheFirstItemThatAPartialResponseLacks) {
  auto parts = SplitBlockIds<proto::LookupLiveRangesRequest>(GenerateIds({1, 0, 1, 0}));
  proto::LookupLiveRangesResponse first;
  first.add_blocks()->add_live_runs(0);
  proto::LookupLiveRangesResponse second;
  second.add_blocks()->add_live_runs(1);
  second.add_blocks()->add_live_runs(3);
  const auto joined = JoinBatch<proto::LookupLiveRangesRequest>(parts, {first, second}).value();
  ASSERT_EQ(joined.blocks_size(), 2);
  EXPECT_THAT(joined.blocks(0).live_runs(), ElementsAre(0));
  EXPECT_THAT(joined.blocks(1).live_runs(), ElementsAre(1));
}

}  // namespace
}  // namespace stripeline
