#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace stripeline {

// The reserve is a fraction of the capacity, up to a limit.
inline constexpr uint64_t kReserveDivisor = 10;
inline constexpr uint64_t kMaxReserveBytes = 4 * kGiB;

inline uint64_t GetReserveBytes(uint64_t capacity_bytes) {
  return std::min(capacity_bytes / kReserveDivisor, kMaxReserveBytes);
}

}  // namespace stripeline
