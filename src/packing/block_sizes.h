#pragma once

#include <cstdint>

namespace stripeline {

// The sizes of new blocks. They grow with the amount stored, so that a small cluster still has
// enough blocks to form stripes. journal/packing.md derives them.
struct BlockSizes {
  // An object or part is cut into dedicated blocks of this size, and a remainder.
  uint64_t dedicated_bytes = 0;
  // A remainder shorter than this goes into packed blocks. Any other is a dedicated block.
  uint64_t packing_threshold_bytes = 0;
  uint64_t packed_bytes = 0;
};

// `max_block_size` and `pack_objects` are the settings of [cluster].
BlockSizes ChooseBlockSizes(uint64_t stored_bytes, uint64_t max_block_size, bool pack_objects);

}  // namespace stripeline
