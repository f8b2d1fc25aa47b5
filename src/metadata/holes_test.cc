#include "metadata/holes.h"

#include <algorithm>
#include <random>

#include "metadata/blocks.h"
#include "metadata/packed_block_test_support.h"
#include "metadata/releases.h"

namespace stripeline::metadata {
namespace {

class HolesTest : public MetadataTest {};

TEST_F(HolesTest, ARepeatedReleaseFreesNoLiveBytes) {
  TestPackedBlock block(OpenObject("unused", {"unused"}));
  Call(block.Append({{"a", std::string(1000, 'a')}, {"b", "small"}}));
  const Extents extents = LookUp("a").object().extents();
  DeleteObject("a");
  const uint64_t deleted_bytes = state().GetBlock(block.id()).deleted_bytes();

  Transaction transaction(store_, environment_, MakeId());
  ReleaseExtents(transaction, extents);
  transaction.Finish();
  ASSERT_TRUE(state().FindBlock(block.id()));
  EXPECT_EQ(state().GetBlock(block.id()).deleted_bytes(), deleted_bytes);
  DeleteObject("b");
  EXPECT_FALSE(state().FindBlock(block.id()));
}

// The ranges overlap in every way, and many extend over several segments of the holes' table.
TEST_F(HolesTest, OverlappingReleasesCountEachByteOnce) {
  constexpr uint64_t kUnitBytes = 32 * kKiB;
  constexpr uint64_t kUnitCount = 1024;
  std::mt19937_64 random(1);
  for (const uint64_t max_length : {2, 30, 300}) {
    Transaction transaction(store_, environment_, MakeId());
    proto::BlockRecord block;
    block.set_block_id(MakeId());
    block.set_length(kUnitCount * kUnitBytes);
    block.set_is_packed(true);
    InsertBlock(transaction, block);
    std::vector<uint8_t> is_deleted(kUnitCount);
    for (int count = 0; count < 300; ++count) {
      // The last unit stays live.
      const uint64_t begin = random() % (kUnitCount - 1);
      const uint64_t end = std::min(begin + 1 + (random() % max_length), kUnitCount - 1);
      ReleaseRange(transaction, block, begin * kUnitBytes, (end - begin) * kUnitBytes);
      std::ranges::fill(std::span(is_deleted).subspan(begin, end - begin), 1);

      ByteRanges expected_ranges;
      for (uint64_t unit = 0; unit < kUnitCount; ++unit) {
        if (is_deleted[unit] != 0) continue;
        AppendRange(expected_ranges, {.begin = unit * kUnitBytes, .end = (unit + 1) * kUnitBytes});
      }
      block = state().GetBlock(block.block_id());
      ASSERT_EQ(ListLiveRanges(state(), block), expected_ranges);
      ASSERT_EQ(block.deleted_bytes(), block.length() - SumLengths(expected_ranges));
    }
  }
}

}  // namespace
}  // namespace stripeline::metadata
