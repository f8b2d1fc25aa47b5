#pragma once

#include <cstdint>

namespace stripeline {

// A sample takes runs of blocks, since the `sequential` policy groups neighbors in write order.
inline constexpr uint64_t kSampleRunLength = 40;

// Returns a number in [0, 1). A sample of `fraction` has the blocks whose key is below that, so it
// contains every smaller sample. Multiples of the golden ratio spread each evenly over write order.
constexpr double GetSampleKey(uint64_t write_sequence) {
  return static_cast<double>((write_sequence / kSampleRunLength * 0x9E3779B97F4A7C15) >> 11) *
         0x1p-53;
}

}  // namespace stripeline
