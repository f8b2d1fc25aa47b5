#pragma once

// RS(10,4) over GF(2^8) with polynomial 0x11D and ISA-L's Cauchy matrix. Pieces 0-9 are the data
// blocks and pieces 10-13 are parity rows 0-3. Shorter blocks count as zero-padded.

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace stripeline {

inline constexpr int kDataPieceCount = 10;
inline constexpr int kParityPieceCount = 4;
inline constexpr int kStripePieceCount = kDataPieceCount + kParityPieceCount;

// The coefficient of each of ten input pieces in one output piece.
using CoefficientRow = std::array<uint8_t, kDataPieceCount>;

// Field arithmetic, in which addition is XOR. `divisor` must not be zero.
uint8_t MultiplyCoefficients(uint8_t left, uint8_t right);
uint8_t DivideCoefficients(uint8_t dividend, uint8_t divisor);

// sum += factor * row.
inline void AddScaledRow(uint8_t factor, const CoefficientRow& row, CoefficientRow& sum) {
  if (factor == 0) return;
  for (size_t index = 0; index < row.size(); ++index) {
    sum[index] ^= factor == 1 ? row[index] : MultiplyCoefficients(factor, row[index]);
  }
}

// Returns the coefficients of the data blocks in parity `row`, which is in [0, 4).
const CoefficientRow& GetParityCoefficients(int row);

// Returns the coefficients that compute piece `target_index` from the pieces `source_indexes`, in
// that order. InvalidArgument unless there are ten distinct sources and all are in [0, 14).
absl::StatusOr<CoefficientRow> GetDecodeCoefficients(std::span<const int> source_indexes,
                                                     int target_index);

// Folds one input into up to four rows: rows[r] ^= coefficients[r] * input. Immutable.
class RowEncoder {
 public:
  explicit RowEncoder(std::span<const uint8_t> coefficients);

  // `rows` has one buffer of at least input.size() bytes per coefficient, of any alignment.
  // Folding the same input twice cancels it.
  void Fold(std::string_view input, std::span<char* const> rows) const;

 private:
  static constexpr size_t kTableBytesPerCoefficient = 32;

  size_t row_count_;
  std::array<uint8_t, kTableBytesPerCoefficient * kParityPieceCount> tables_{};
};

// target[i] ^= source[i] for every byte of `source`. The ranges must not overlap.
void XorBytes(std::string_view source, char* target);

// Returns the first `length` bytes of the sum of coefficients[i] * sources[i].
std::string CombinePieces(std::span<const uint8_t> coefficients,
                          std::span<const std::string_view> sources, size_t length);

// Returns `length` bytes of piece `target_index`, given the same byte range of ten other pieces.
// A source that ends before the range does is passed short, or empty.
absl::StatusOr<std::string> DecodePiece(std::span<const int> source_indexes,
                                        std::span<const std::string_view> sources, int target_index,
                                        size_t length);

}  // namespace stripeline
