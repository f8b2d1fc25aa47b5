#pragma once

#include <cmath>
#include <cstdint>

namespace stripeline {

// Returns `count` times `factor`, rounded. `factor` is not negative.
inline uint64_t ScaleCount(uint64_t count, double factor) {
  return static_cast<uint64_t>(std::round(factor * static_cast<double>(count)));
}

}  // namespace stripeline
