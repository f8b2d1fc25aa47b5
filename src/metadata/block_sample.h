#pragma once

#include <cstdint>
#include <optional>

namespace stripeline {

// A sample takes runs of blocks, since the `sequential` policy groups neighbors in write order.
inline constexpr uint64_t kSampleRunLength = 40;

// Returns a number in [0, 1). A sample of `fraction` has the blocks whose key is below that, so it
// contains every smaller sample. Multiples of the golden ratio spread each evenly over write order.
constexpr double GetSampleKey(uint64_t write_sequence) {
  return static_cast<double>((write_sequence / kSampleRunLength * 0x9E3779B97F4A7C15) >> 11) *
         0x1p-53;
}

// Returns the start of the sample's first run after that of `write_sequence`, up to
// `last_sequence`.
constexpr std::optional<uint64_t> FindNextSampleRun(uint64_t write_sequence, uint64_t last_sequence,
                                                    double fraction) {
  for (uint64_t start = (write_sequence / kSampleRunLength + 1) * kSampleRunLength;
       start <= last_sequence; start += kSampleRunLength) {
    if (GetSampleKey(start) < fraction) return start;
  }
  return std::nullopt;
}

}  // namespace stripeline
