#include "coding/reed_solomon.h"

#include <absl/strings/str_join.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <limits>

namespace stripeline {
namespace {

using GeneratorMatrix = std::array<CoefficientRow, kStripePieceCount>;
using SquareMatrix = std::array<uint8_t, size_t{kDataPieceCount} * kDataPieceCount>;

const GeneratorMatrix& GetGeneratorMatrix() {
  static const GeneratorMatrix matrix = [] {
    GeneratorMatrix rows{};
    gf_gen_cauchy1_matrix(reinterpret_cast<uint8_t*>(rows.data()), kStripePieceCount,
                          kDataPieceCount);
    return rows;
  }();
  return matrix;
}

bool IsPieceIndex(int index) { return index >= 0 && index < kStripePieceCount; }

#if defined(__x86_64__) && !__has_feature(thread_sanitizer)
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
void XorWithWidestVectors(const char* source, size_t size, char* __restrict target) {
  for (size_t index = 0; index < size; ++index) {
    target[index] = static_cast<char>(target[index] ^ source[index]);
  }
}

}  // namespace

uint8_t MultiplyCoefficients(uint8_t left, uint8_t right) { return gf_mul(left, right); }

uint8_t DivideCoefficients(uint8_t dividend, uint8_t divisor) {
  STRIPELINE_CHECK(divisor != 0);
  return gf_mul(dividend, gf_inv(divisor));
}

const CoefficientRow& GetParityCoefficients(int row) {
  STRIPELINE_CHECK(row >= 0 && row < kParityPieceCount);
  return GetGeneratorMatrix()[kDataPieceCount + row];
}

absl::StatusOr<CoefficientRow> GetDecodeCoefficients(std::span<const int> source_indexes,
                                                     int target_index) {
  const auto make_error = [&] {
    return absl::InvalidArgumentError(absl::StrFormat(
        "GetDecodeCoefficients: expected 10 distinct sources and a target in [0, 14): "
        "source_indexes=[%s] target_index=%d",
        absl::StrJoin(source_indexes, ","), target_index));
  };
  if (source_indexes.size() != kDataPieceCount || !IsPieceIndex(target_index) ||
      !std::ranges::all_of(source_indexes, IsPieceIndex)) {
    return make_error();
  }
  const GeneratorMatrix& generator = GetGeneratorMatrix();
  SquareMatrix source_rows{};
  for (size_t row = 0; row < kDataPieceCount; ++row) {
    std::ranges::copy(generator[source_indexes[row]], &source_rows[row * kDataPieceCount]);
  }
  // The code is MDS, so only a repeated source makes the matrix singular.
  SquareMatrix inverse{};
  if (gf_invert_matrix(source_rows.data(), inverse.data(), kDataPieceCount) != 0) {
    return make_error();
  }
  CoefficientRow coefficients{};
  for (size_t source = 0; source < kDataPieceCount; ++source) {
    for (size_t block = 0; block < kDataPieceCount; ++block) {
      coefficients[source] ^=
          gf_mul(generator[target_index][block], inverse[block * kDataPieceCount + source]);
    }
  }
  return coefficients;
}

// ISA-L does not modify its inputs but does not declare them const.

RowEncoder::RowEncoder(std::span<const uint8_t> coefficients) : row_count_(coefficients.size()) {
  STRIPELINE_CHECK(row_count_ >= 1 && row_count_ <= kParityPieceCount);
  ec_init_tables(/*k=*/1, static_cast<int>(row_count_), const_cast<uint8_t*>(coefficients.data()),
                 tables_.data());
}

void RowEncoder::Fold(std::string_view input, std::span<char* const> rows) const {
  STRIPELINE_CHECK(rows.size() == row_count_);
  STRIPELINE_CHECK(input.size() <= std::numeric_limits<int>::max());
  std::array<uint8_t*, kParityPieceCount> outputs{};
  std::ranges::transform(rows, outputs.begin(),
                         [](char* row) { return reinterpret_cast<uint8_t*>(row); });
  // Unlike gf_vect_mad, which ignores inputs under 64 bytes, this call accepts any length.
  ec_encode_data_update(static_cast<int>(input.size()), /*k=*/1, static_cast<int>(row_count_),
                        /*vec_i=*/0, const_cast<uint8_t*>(tables_.data()),
                        reinterpret_cast<uint8_t*>(const_cast<char*>(input.data())),
                        outputs.data());
}

void XorBytes(std::string_view source, char* __restrict target) {
  XorWithWidestVectors(source.data(), source.size(), target);
}

std::string CombinePieces(std::span<const uint8_t> coefficients,
                          std::span<const std::string_view> sources, size_t length) {
  STRIPELINE_CHECK(coefficients.size() == sources.size());
  std::string sum(length, '\0');
  const std::array<char*, 1> rows = {sum.data()};
  for (size_t index = 0; index < sources.size(); ++index) {
    RowEncoder(coefficients.subspan(index, 1)).Fold(sources[index].substr(0, length), rows);
  }
  return sum;
}

absl::StatusOr<std::string> DecodePiece(std::span<const int> source_indexes,
                                        std::span<const std::string_view> sources, int target_index,
                                        size_t length) {
  ASSIGN_OR_RETURN(const CoefficientRow coefficients,
                   GetDecodeCoefficients(source_indexes, target_index));
  return CombinePieces(coefficients, sources, length);
}

}  // namespace stripeline
