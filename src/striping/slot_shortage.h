#pragma once

#include <span>
#include <vector>

#include "striping/locality_input.h"

namespace stripeline {

// Blocks that exist only in a few racks do not fit their slots ten to a stripe, and the rest would
// be moved. More stripes, completed with fillers that are kept elsewhere, can cost less.
struct SlotShortage {
  double filler_count = 0;
  std::vector<bool> is_full;  // By RackId.
};

// Returns the fillers that minimize what `source` sends for the blocks of `indexes`.
SlotShortage FindSlotShortage(const LocalityInput& input, RackId source,
                              std::span<const BlockIndex> indexes);

}  // namespace stripeline
