#include "coding/fingerprint.h"

#include <gtest/gtest.h>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "tests/support/reference_encoder.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

// The definition in docs/on-disk-format.md, one byte at a time.
std::string ComputeByDefinition(std::string_view bytes) {
  constexpr uint64_t kModulus = 0x1'0000'00c5;
  std::string sum(kFingerprintBytes, '\0');
  uint64_t weight = 1;
  for (const char byte : bytes) {
    weight = (weight % 2 == 1 ? weight ^ kModulus : weight) / 2;
    for (size_t exponent = 0; exponent < kFingerprintBytes; ++exponent) {
      char& coefficient = sum[kFingerprintBytes - 1 - exponent];
      if ((weight >> exponent) % 2 == 1) coefficient = static_cast<char>(coefficient ^ byte);
    }
  }
  return sum;
}

absl::Status VerifyPieces(const std::vector<std::string>& pieces) {
  std::vector<std::string> fingerprints(pieces.size());
  std::ranges::transform(pieces, fingerprints.begin(), ComputeFingerprint);
  return VerifyStripeFingerprints(
      std::vector<std::string_view>(fingerprints.begin(), fingerprints.end()));
}

TEST(FingerprintTest, MatchesItsDefinitionHoweverTheInputIsSplit) {
  for (const size_t length : {0, 1, 31, 32, 33, 63, 65, 257, 2047, 2049, 16384, 16385, 100'003}) {
    const std::string bytes = MakeRandomBytes(length, length);
    for (const size_t part_size : {7, 4096, 1'000'000}) {
      PieceDigester digester;
      for (size_t offset = 0; offset < length; offset += part_size) {
        digester.Update(std::string_view(bytes).substr(offset, part_size));
      }
      EXPECT_EQ(digester.GetFingerprint(), ComputeByDefinition(bytes)) << "length=" << length;
      EXPECT_EQ(digester.crc32c(), ComputeCrc32c(bytes));
    }
  }
}

TEST(FingerprintTest, IgnoresPaddingButNotPosition) {
  const std::string bytes = MakeRandomBytes(70'000, 1);
  EXPECT_EQ(ComputeFingerprint(bytes + std::string(12'345, '\0')), ComputeFingerprint(bytes));
  for (const size_t distance : {1, 32, 255, 2048, 4096, 65'535, 65'536}) {
    std::string swapped = bytes;
    std::swap(swapped[0], swapped[distance]);
    EXPECT_NE(ComputeFingerprint(swapped), ComputeFingerprint(bytes)) << "distance=" << distance;
  }
}

TEST(FingerprintTest, CommutesWithEncodingAndDetectsABitFlipInAnyPiece) {
  std::vector<std::string> blocks;
  blocks.reserve(kDataPieceCount);
  for (size_t index = 0; index < kDataPieceCount; ++index) {
    blocks.push_back(MakeRandomBytes(1 + index * 5003, index));
  }
  std::vector<std::string> pieces = EncodeWithIsal(blocks);
  EXPECT_TRUE(VerifyPieces(pieces).ok());
  for (std::string& piece : pieces) {
    piece.back() ^= 4;
    EXPECT_TRUE(absl::IsDataLoss(VerifyPieces(pieces)));
    piece.back() ^= 4;
  }
  pieces.pop_back();
  EXPECT_TRUE(absl::IsInvalidArgument(VerifyPieces(pieces)));
}

}  // namespace
}  // namespace stripeline
