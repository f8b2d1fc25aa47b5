#include "coding/checksum.h"

#include <gtest/gtest.h>

#include "tests/support/test_data.h"

namespace stripeline {
namespace {

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283);
  EXPECT_EQ(ExtendCrc32c(ComputeCrc32c("1234"), "56789"), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c(""), 0);
}

uint32_t ComputeCrc32cBitwise(std::string_view bytes) {
  constexpr uint32_t kReflectedPolynomial = 0x82f63b78;
  uint32_t remainder = UINT32_MAX;
  for (const char byte : bytes) {
    remainder ^= static_cast<uint8_t>(byte);
    for (int bit = 0; bit < 8; ++bit) {
      remainder = (remainder >> 1) ^ (kReflectedPolynomial * (remainder & 1));
    }
  }
  return ~remainder;
}

// ISA-L has separate code for short, medium and long inputs, and for unaligned heads.
TEST(ChecksumTest, MatchesTheDefinitionAtEveryLengthAndAlignment) {
  const std::string buffer = MakeRandomBytes(2 * kChunkBytes, 1);
  for (size_t length = 0; length <= kChunkBytes + 64; ++length) {
    const std::string_view bytes = std::string_view(buffer).substr(length % 61, length);
    const uint32_t expected = ComputeCrc32cBitwise(bytes);
    ASSERT_EQ(ComputeCrc32c(bytes), expected) << "length=" << length;
    const uint32_t head = ComputeCrc32c(bytes.substr(0, length / 3));
    ASSERT_EQ(ExtendCrc32c(head, bytes.substr(length / 3)), expected) << "length=" << length;
  }
}

TEST(ChecksumTest, ChunksAreBoundToTheirContentsBlockAndOffset) {
  const BlockId block_id(1, 2);
  std::string bytes = MakeRandomBytes(2 * kChunkBytes + 1, 1);
  const std::string checksums = ComputeChunkChecksums(block_id, kChunkBytes, bytes);
  EXPECT_TRUE(VerifyChunkChecksums(block_id, kChunkBytes, bytes, checksums).ok());
  EXPECT_TRUE(absl::IsDataLoss(VerifyChunkChecksums({1, 3}, kChunkBytes, bytes, checksums)));
  EXPECT_TRUE(absl::IsDataLoss(VerifyChunkChecksums(block_id, 0, bytes, checksums)));
  EXPECT_TRUE(absl::IsDataLoss(VerifyChunkChecksums(block_id, kChunkBytes, bytes, "")));
  bytes.back() ^= 1;
  EXPECT_TRUE(absl::IsDataLoss(VerifyChunkChecksums(block_id, kChunkBytes, bytes, checksums)));
}

}  // namespace
}  // namespace stripeline
