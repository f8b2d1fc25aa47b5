#pragma once

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace stripeline {

// Returns the 14 pieces of ten `blocks`, from one plain ISA-L call and none of the product's code.
inline std::vector<std::string> EncodeWithIsal(const std::vector<std::string>& blocks) {
  constexpr size_t kData = 10;
  constexpr size_t kParity = 4;
  std::array<uint8_t, (kData + kParity) * kData> matrix{};
  std::array<uint8_t, 32 * kData * kParity> tables{};
  gf_gen_cauchy1_matrix(matrix.data(), kData + kParity, kData);
  ec_init_tables(kData, kParity, &matrix[kData * kData], tables.data());

  const size_t length = std::ranges::max(blocks, {}, &std::string::size).size();
  std::vector<std::string> pieces = blocks;
  pieces.resize(kData + kParity);
  std::vector<uint8_t*> buffers;
  for (std::string& piece : pieces) {
    piece.resize(length);
    buffers.push_back(reinterpret_cast<uint8_t*>(piece.data()));
  }
  ec_encode_data(static_cast<int>(length), kData, kParity, tables.data(), buffers.data(),
                 &buffers[kData]);
  std::ranges::copy(blocks, pieces.begin());
  return pieces;
}

}  // namespace stripeline
