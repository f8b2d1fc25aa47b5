#pragma once

#include <vector>

#include "striping/block.h"
#include "striping/locality_input.h"

namespace stripeline {

// A recombined stripe needs this many of its blocks in the three parity racks other than its
// source.
inline constexpr size_t kRecombinedSharedCount = kStripeBlockCount - 2;

// If the blocks that exist only in slow racks set the batch's time, groups those that are in two
// racks into stripes that the planner can recombine, and writes them to the empty `stripes`.
// Returns the rest of `indexes` in their order. See docs/planning.md, "Recombination".
std::vector<BlockIndex> GroupForRecombination(const LocalityInput& input,
                                              std::vector<BlockIndex> indexes,
                                              std::vector<StripeGroup>& stripes);

}  // namespace stripeline
