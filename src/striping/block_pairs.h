#pragma once

#include <span>
#include <vector>

#include "striping/block.h"
#include "striping/locality_input.h"

namespace stripeline {

// Two blocks with the same racks and similar lengths are a *pair*. A stripe keeps both in one rack,
// so a stripe of pairs lies in five racks and is cheap to repair.
struct PairedBlocks {
  std::vector<BlockIndex> indexes;
  std::vector<bool> is_second;  // By position: the block forms a pair with the one before it.
};

// Returns `indexes` with the blocks of each pair adjacent, and otherwise nearly in order.
PairedBlocks PairBlocks(const LocalityInput& input, std::span<const BlockIndex> indexes);

}  // namespace stripeline
