#include "packing/block_sizes.h"

#include <algorithm>
#include <bit>

#include "base/units.h"

namespace stripeline {
namespace {

constexpr uint64_t kMinPackedBytes = 64 * kKiB;
// Below this size the cost of archival follows the number of blocks and not their bytes.
constexpr uint64_t kEfficientBytes = kMiB;
// With this many blocks, the nine that may be left out of stripes add at most 0.11 to the
// footprint.
constexpr uint64_t kMinBlockCount = 128;
// With this many, ten blocks that share two racks are easy to find.
constexpr uint64_t kPreferredBlockCount = 4096;
// A gateway holds a remainder in memory before it packs it.
constexpr uint64_t kMaxPackingThresholdBytes = 16 * kMiB + 1;

}  // namespace

BlockSizes ChooseBlockSizes(uint64_t stored_bytes, uint64_t max_block_size, bool pack_objects) {
  if (!pack_objects) return {.dedicated_bytes = max_block_size};
  const uint64_t largest_bytes = std::bit_floor(stored_bytes / kMinBlockCount);
  const uint64_t packed_bytes =
      std::min(max_block_size, std::max(std::clamp(largest_bytes, kMinPackedBytes, kEfficientBytes),
                                        std::bit_floor(stored_bytes / kPreferredBlockCount)));
  return {.dedicated_bytes = std::min(max_block_size, std::max(largest_bytes, kEfficientBytes)),
          .packing_threshold_bytes = std::min(packed_bytes, kMaxPackingThresholdBytes),
          .packed_bytes = packed_bytes};
}

}  // namespace stripeline
