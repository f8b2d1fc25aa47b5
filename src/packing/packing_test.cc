#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packing/block_builder.h"
#include "packing/block_sizes.h"

namespace stripeline {
namespace {

FrameHeader MakeHeader() {
  return {.bucket = "media", .key = "a/b", .part_number = 7, .md5 = {1, 2}, .written_unix_ms = 99};
}

TEST(PackedBlockBuilderTest, AnObjectContinuesInTheNextBlockAndBothListIt) {
  const std::string contents = std::string(5 * kMiB, 'a') + std::string(kMiB, 'b');
  FrameHeader header = MakeHeader();
  ByteBuffer payload = contents;
  std::string reassembled;
  for (const bool expected_is_full : {true, false}) {
    PackedBlockBuilder builder(BlockId(1, 2), 5 * kMiB);
    const proto::Extent extent = builder.AddFrame(header, payload).value();
    EXPECT_EQ(builder.is_full(), expected_is_full);
    const std::vector<ByteBuffer> taken = builder.TakeBuffers();
    const std::vector<std::string> buffers(taken.begin(), taken.end());
    EXPECT_THAT(buffers, testing::Each(testing::SizeIs(testing::Le(kMaxAppendBufferBytes))));
    const std::string block = absl::StrJoin(buffers, "");
    EXPECT_EQ(block.size() == 5 * kMiB, expected_is_full);

    const std::vector<Frame> frames = ParseFrames(block).value();
    ASSERT_EQ(frames.size(), 1);
    FrameHeader expected = MakeHeader();
    expected.object_offset = reassembled.size();
    expected.payload_length = extent.length();
    EXPECT_EQ(frames[0].header, expected);
    EXPECT_EQ(extent.header_length(), 52 + 5 + 3);
    EXPECT_TRUE(frames[0].payload == block.substr(extent.offset(), extent.length()));
    reassembled += frames[0].payload;
  }
  EXPECT_TRUE(reassembled == contents);
}

TEST(PackedBlockBuilderTest, ABlockIsFullAtItsFrameLimitOrWhenLittleWouldFit) {
  const auto count_frames = [](uint64_t capacity, const std::string& contents) {
    PackedBlockBuilder builder(BlockId(1, 2), capacity);
    for (uint32_t count = 0;; ++count) {
      FrameHeader header = MakeHeader();
      ByteBuffer payload = contents;
      if (!builder.AddFrame(header, payload)) return count;
    }
  };
  EXPECT_EQ(count_frames(64 * kMiB, "x"), kMaxFramesPerBlock);
  EXPECT_EQ(count_frames(4096, std::string(3970, 'x')), 1);
  EXPECT_EQ(count_frames(4096, std::string(3900, 'x')), 2);
}

TEST(FrameTest, EveryTruncationAndEveryChangedHeaderByteIsRefused) {
  FrameHeader header = MakeHeader();
  header.payload_length = 4;
  const std::string block = EncodeFrameHeader(header) + "data";
  for (size_t length = 1; length < block.size(); ++length) {
    EXPECT_TRUE(absl::IsDataLoss(ParseFrames(block.substr(0, length)).status())) << length;
  }
  for (size_t offset = 0; offset < GetFrameHeaderLength(header); ++offset) {
    std::string changed = block;
    changed[offset] = static_cast<char>(~changed[offset]);
    EXPECT_TRUE(absl::IsDataLoss(ParseFrames(changed).status())) << offset;
  }
}

TEST(BlockSizesTest, SizesGrowWithTheStoredBytesUpToTheMaximum) {
  const auto choose = [](uint64_t stored_bytes, bool pack_objects = true) {
    const BlockSizes sizes = ChooseBlockSizes(stored_bytes, 64 * kMiB, pack_objects);
    return std::tuple(sizes.dedicated_bytes, sizes.packing_threshold_bytes, sizes.packed_bytes);
  };
  EXPECT_EQ(choose(0), std::tuple(kMiB, 64 * kKiB, 64 * kKiB));
  EXPECT_EQ(choose(200 * kMiB), std::tuple(kMiB, kMiB, kMiB));
  EXPECT_EQ(choose(2 * kGiB), std::tuple(16 * kMiB, kMiB, kMiB));
  EXPECT_EQ(choose(1024 * kGiB), std::tuple(64 * kMiB, 16 * kMiB + 1, 64 * kMiB));
  EXPECT_EQ(choose(0, false), std::tuple(64 * kMiB, 0, 0));
}

}  // namespace
}  // namespace stripeline
