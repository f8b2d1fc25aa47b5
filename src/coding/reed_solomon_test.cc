#include "coding/reed_solomon.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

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

// ISA-L has one kernel per row count, and each finishes with a vector that overlaps the last one.
TEST(ReedSolomonTest, FoldChangesExactlyItsRangeAtEveryRowCountLengthAndAlignment) {
  constexpr std::array<uint8_t, kParityPieceCount> kCoefficients = {0x53, 1, 0xff, 0};
  constexpr size_t kBufferBytes = 400;
  const std::string source = MakeRandomBytes(kBufferBytes, 1);
  for (size_t row_count = 1; row_count <= kParityPieceCount; ++row_count) {
    const RowEncoder encoder{std::span(kCoefficients).first(row_count)};
    for (size_t length = 0; length <= 300; ++length) {
      const std::string_view input = std::string_view(source).substr(length % 59, length);
      std::vector<std::string> actual(row_count, MakeRandomBytes(kBufferBytes, 2));
      std::vector<std::string> expected = actual;
      std::vector<char*> rows;
      for (size_t row = 0; row < row_count; ++row) {
        const size_t offset = (length + 7 * row) % 61;
        rows.push_back(&actual[row][offset]);
        for (size_t index = 0; index < length; ++index) {
          char& byte = expected[row][offset + index];
          byte = static_cast<char>(byte ^ gf_mul(kCoefficients[row], input[index]));
        }
      }
      encoder.Fold(input, rows);
      ASSERT_EQ(actual, expected) << "row_count=" << row_count << " length=" << length;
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
