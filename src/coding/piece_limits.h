#pragma once

#include <cstdint>

#include "base/units.h"

namespace stripeline {

inline constexpr uint64_t kMaxPieceBytes = kGiB;
// The most that one WritePieceRequest or ReadPieceRequest carries.
inline constexpr uint64_t kMaxPiecePartBytes = 4 * kMiB;
inline constexpr uint64_t kMaxPieceReadBytes = 8 * kMiB;
// What may follow a block in its file.
inline constexpr uint64_t kMaxPieceTrailerBytes = 4 * kKiB;

}  // namespace stripeline
