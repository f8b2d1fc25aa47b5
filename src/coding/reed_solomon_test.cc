#include "coding/reed_solomon.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>

#include "tests/support/reference_encoder.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

TEST(ReedSolomonTest, UsesTheCauchyMatrixOfTheFormat) {
  EXPECT_THAT(GetParityCoefficients(0),
              testing::ElementsAre(0xdd, 0x98, 0xad, 0x9d, 0x5d, 0x96, 0x3d, 0xaa, 0x8e, 0xf4));
}

TEST(ReedSolomonTest, FoldingEqualsAPlainEncodeAtEveryShortLength) {
  for (size_t length = 0; length <= 200; ++length) {
    std::vector<std::string> blocks;
    blocks.reserve(kDataPieceCount);
    for (size_t index = 0; index < kDataPieceCount; ++index) {
      blocks.push_back(MakeRandomBytes(length * (index + 1) / kDataPieceCount, length + index));
    }
    const std::vector<std::string> pieces = EncodeWithIsal(blocks);
    const std::vector<std::string_view> sources(blocks.begin(), blocks.end());
    for (int row = 0; row < kParityPieceCount; ++row) {
      ASSERT_EQ(CombinePieces(GetParityCoefficients(row), sources, length),
                pieces[kDataPieceCount + row])
          << "length=" << length;
    }
  }
}

TEST(ReedSolomonTest, AllSetsOfTenPiecesDecodeEveryPiece) {
  std::vector<std::string> blocks;
  for (const size_t length : {0, 1, 63, 64, 65, 257, 300, 31, 299, 128}) {
    blocks.push_back(MakeRandomBytes(length, length));
  }
  const std::vector<std::string> pieces = EncodeWithIsal(blocks);
  int set_count = 0;
  for (uint32_t mask = 0; mask < (1U << kStripePieceCount); ++mask) {
    if (std::popcount(mask) != kDataPieceCount) continue;
    ++set_count;
    std::vector<int> indexes;
    std::vector<std::string_view> sources;
    for (int index = kStripePieceCount - 1; index >= 0; --index) {
      if (((mask >> index) & 1) == 0) continue;
      indexes.push_back(index);
      sources.push_back(pieces[index]);
    }
    for (int target = 0; target < kStripePieceCount; ++target) {
      ASSERT_EQ(DecodePiece(indexes, sources, target, pieces[target].size()).value(),
                pieces[target]);
    }
  }
  EXPECT_EQ(set_count, 1001);
}

TEST(ReedSolomonTest, RejectsInvalidIndexes) {
  const auto is_rejected = [](const std::vector<int>& sources, int target) {
    return absl::IsInvalidArgument(GetDecodeCoefficients(sources, target).status());
  };
  EXPECT_TRUE(is_rejected({0, 1, 2, 3, 4, 5, 6, 7, 8}, 9));
  EXPECT_TRUE(is_rejected({0, 1, 2, 3, 4, 5, 6, 7, 8, 8}, 9));
  EXPECT_TRUE(is_rejected({0, 1, 2, 3, 4, 5, 6, 7, 8, 14}, 9));
  EXPECT_TRUE(is_rejected({0, 1, 2, 3, 4, 5, 6, 7, 8, 10}, -1));
}

}  // namespace
}  // namespace stripeline
