#include "repair/compaction_policy.h"

#include <gtest/gtest.h>

#include <array>

#include "base/units.h"
#include "coding/reed_solomon.h"

namespace stripeline {
namespace {

// The data pieces have 1 MiB each, on the nodes 0 to 9.
ProtectionGroup MakeStripe(const std::string& stripe_id) {
  ProtectionGroup group{.stripe = proto::StripeRecord()};
  for (int index = 0; index < kDataPieceCount; ++index) {
    proto::BlockRecord& block = group.blocks.emplace_back();
    block.set_stripe_id(stripe_id);
    block.set_piece_index(index);
    block.set_length(kMiB);
    proto::BlockCopy& copy = *block.add_copies();
    copy.set_node_id(index);
    copy.set_state(proto::COPY_LIVE);
  }
  return group;
}

TEST(CompactionPolicyTest, WindowsOverlapOnlyIfEveryNodeHasRoomForAllOfThem) {
  Topology topology =
      *BuildTopology({{.count = 8, .nodes_per_rack = 2, .node_rate = 1e8, .uplink_rate = 1e7}});
  const std::array first = {MakeStripe("first")};
  const std::array second = {MakeStripe("second")};
  const std::array<std::span<const ProtectionGroup>, 2> windows = {first, second};
  topology.SetNodeState(3, {.free_bytes = 4 * kMiB});
  EXPECT_TRUE(CanRegroupConcurrently(windows, topology));
  topology.SetNodeState(3, {.free_bytes = 3 * kMiB});
  EXPECT_FALSE(CanRegroupConcurrently(windows, topology));
  EXPECT_EQ(
      RegroupBlocks(first, topology, /*max_pieces_per_rack=*/4, /*max_merged_bytes=*/0).size(), 1);
}

TEST(CompactionPolicyTest, MergesOnlyPackedBlocksOfOneNodeAndBucketThatFit) {
  const Topology topology =
      *BuildTopology({{.count = 8, .nodes_per_rack = 2, .node_rate = 1e8, .uplink_rate = 1e7}});
  std::array stripes = {MakeStripe("first"), MakeStripe("second")};
  const auto count_stripes = [&](uint64_t max_merged_bytes) {
    return RegroupBlocks(stripes, topology, /*max_pieces_per_rack=*/4, max_merged_bytes).size();
  };
  EXPECT_EQ(count_stripes(2 * kMiB), 2);
  for (ProtectionGroup& stripe : stripes) {
    for (proto::BlockRecord& block : stripe.blocks) {
      block.set_is_packed(true);
      block.set_block_id(absl::StrCat("node", block.piece_index()));
    }
  }
  EXPECT_EQ(count_stripes((2 * kMiB) - 1), 2);
  const std::vector<NewStripe> merged = RegroupBlocks(stripes, topology, 4, 2 * kMiB);
  ASSERT_EQ(merged.size(), 1);
  for (const SourceIds& ids : merged.front()) EXPECT_EQ(ids, SourceIds(2, ids.front()));
  stripes[0].blocks[3].set_bucket("other");
  EXPECT_EQ(count_stripes(2 * kMiB), 2);
}

}  // namespace
}  // namespace stripeline
