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
