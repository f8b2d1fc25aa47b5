#include "packing/byte_ranges.h"

#include <gtest/gtest.h>

#include "packing/block_origin.h"
#include "packing/trailer.h"

namespace stripeline {
namespace {

constexpr uint64_t kLength = 8;

ByteRanges MakeRanges(uint64_t mask) {
  ByteRanges ranges;
  for (uint64_t offset = 0; offset < kLength; ++offset) {
    if ((mask >> offset) & 1U) AppendRange(ranges, {.begin = offset, .end = offset + 1});
  }
  return ranges;
}

// Returns the bits of `mask` that `kept_mask` selects, without the gaps.
uint64_t ExtractBits(uint64_t mask, uint64_t kept_mask) {
  uint64_t extracted = 0;
  for (uint64_t offset = kLength; offset-- > 0;) {
    if ((kept_mask >> offset) & 1U) extracted = (extracted << 1U) | ((mask >> offset) & 1U);
  }
  return extracted;
}

TEST(ByteRangesTest, EveryMappingOfEightBytesMatchesBitMasks) {
  for (uint64_t kept_mask = 0; kept_mask < 256; ++kept_mask) {
    const ByteRanges kept = MakeRanges(kept_mask);
    ASSERT_EQ(InvertRanges(kept, kLength), MakeRanges(~kept_mask));
    ASSERT_EQ(*DecodeRanges(EncodeRanges(kept)), kept);
    for (uint64_t mask = 0; mask < 256; ++mask) {
      const ByteRanges shortened = MapToShortened(kept, MakeRanges(mask));
      ASSERT_EQ(shortened, MakeRanges(ExtractBits(mask, kept_mask)));
      ASSERT_EQ(MapToOriginal(kept, shortened), MakeRanges(mask & kept_mask));
    }
  }
}

TEST(ByteRangesTest, MalformedRunsAreRefused) {
  RunLengths runs;
  runs.Add(1);
  EXPECT_FALSE(DecodeRanges(runs).ok());
  runs.Add(UINT64_MAX);
  EXPECT_FALSE(DecodeRanges(runs).ok());
}

TEST(BlockOriginTest, ARangeWithARemovedByteHasNoOffset) {
  proto::BlockRecord block;
  *block.mutable_origin()->mutable_kept_runs() = EncodeRanges({{10, 20}, {30, 40}});
  EXPECT_EQ(OriginMap::FromBlock(block).FindStoredOffset(32, 8), 12);
  EXPECT_EQ(OriginMap::FromBlock(block).FindStoredOffset(15, 20), std::nullopt);
  EXPECT_EQ(OriginMap::FromBlock(block).FindStoredOffset(20, 5), std::nullopt);
  block.mutable_origin()->set_stored_offset(100);
  const OriginMap map = OriginMap::FromBlock(block);
  EXPECT_EQ(map.FindStoredOffset(32, 8), 112);
  EXPECT_EQ(map.MapFromStored({{0, 50}, {90, 1000}}), map.kept);
  EXPECT_EQ(map.MapFromStored({{112, 120}}), (ByteRanges{{32, 40}}));
}

TEST(BlockOriginTest, AFooterBelongsToOneBlock) {
  const std::string block_id(16, 'a');
  proto::BlockOrigin origin;
  origin.set_block_id("original");
  const std::string trailer = EncodeTrailer(TrailerKind::kOrigin, block_id, origin);
  const std::string footer = trailer.substr(trailer.size() - kTrailerFooterBytes);
  EXPECT_EQ(DecodeTrailerFooter(TrailerKind::kOrigin, block_id, footer), origin.ByteSizeLong());
  EXPECT_EQ(DecodeTrailerFooter(TrailerKind::kOrigin, std::string(16, 'b'), footer), std::nullopt);
}

}  // namespace
}  // namespace stripeline
