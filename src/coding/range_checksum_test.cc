#include "coding/range_checksum.h"

#include <gtest/gtest.h>

#include "coding/checksum.h"

namespace stripeline {
namespace {

constexpr BlockId kBlockId(1, 2);
constexpr uint64_t kPieceBytes = (3 * kChunkBytes) + 100;

struct Range {
  uint64_t offset;
  uint64_t length;
};

class RangeChecksumTest : public testing::TestWithParam<Range> {
 protected:
  RangeChecksumTest() {
    for (uint64_t index = 0; index < kPieceBytes; ++index) {
      piece_.push_back(static_cast<char>(1 + (index % 251)));
    }
    const uint64_t begin = AlignDownToChunk(offset_);
    bytes_ = piece_.substr(begin, AlignUpToChunk(offset_ + length_) - begin);
    checksums_ = ComputeChunkChecksums(kBlockId, begin, bytes_);
  }

  const uint64_t offset_ = GetParam().offset;
  const uint64_t length_ = GetParam().length;
  std::string piece_;
  std::string bytes_;
  std::string checksums_;
};

INSTANTIATE_TEST_SUITE_P(Ranges, RangeChecksumTest,
                         testing::Values(Range{0, kPieceBytes}, Range{0, 10}, Range{5, 10},
                                         Range{5, kChunkBytes - 5}, Range{kChunkBytes - 1, 2},
                                         Range{5, 2 * kChunkBytes}, Range{kChunkBytes, 5000},
                                         Range{kPieceBytes - 50, 10}, Range{kPieceBytes - 1, 99}));

TEST_P(RangeChecksumTest, VerifiesOnlyTheSameBytesOfTheSameBlock) {
  bytes_ = TrimChunks(kBlockId, offset_, length_, bytes_, checksums_);
  EXPECT_EQ(bytes_, piece_.substr(offset_, length_));
  EXPECT_TRUE(VerifyTrimmedChunks(kBlockId, offset_, bytes_, checksums_).ok());
  EXPECT_FALSE(VerifyTrimmedChunks(BlockId(1, 3), offset_, bytes_, checksums_).ok());
  EXPECT_FALSE(VerifyTrimmedChunks(kBlockId, offset_, bytes_, "").ok());
  for (char& byte : bytes_) {
    ++byte;
    ASSERT_TRUE(absl::IsDataLoss(VerifyTrimmedChunks(kBlockId, offset_, bytes_, checksums_)));
    --byte;
  }
}

TEST_P(RangeChecksumTest, CorruptionBeforeTrimmingIsStillDetected) {
  for (size_t index = 0; index < bytes_.size(); ++index) {
    std::string bytes = bytes_;
    std::string checksums = checksums_;
    ++bytes[index];
    bytes = TrimChunks(kBlockId, offset_, length_, bytes, checksums);
    ASSERT_TRUE(absl::IsDataLoss(VerifyTrimmedChunks(kBlockId, offset_, bytes, checksums)));
  }
}

}  // namespace
}  // namespace stripeline
