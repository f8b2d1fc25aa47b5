#pragma once

#include <algorithm>
#include <cstdint>

namespace stripeline {

// Returns `left` - `right`, or 0 if that is negative.
constexpr uint64_t SubtractSaturating(uint64_t left, uint64_t right) {
  return left - std::min(left, right);
}

// Returns how many of the `length` bytes at `offset` lie within the first `total_length` bytes.
constexpr uint64_t ClipRangeLength(uint64_t offset, uint64_t length, uint64_t total_length) {
  return std::min(length, SubtractSaturating(total_length, offset));
}

}  // namespace stripeline
