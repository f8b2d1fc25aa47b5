#pragma once

#include <span>
#include <vector>

#include "striping/block.h"
#include "striping/locality_input.h"

namespace stripeline {

// Groups `indexes`, a multiple of ten blocks that all have a live replica in `source`, and appends
// the stripes to `stripes`. Prefers, in this order: similar sizes, a second core rack, and members
// whose fastest replicas can all be kept.
void GroupSourceRack(const LocalityInput& input, RackId source, std::span<const BlockIndex> indexes,
                     std::vector<StripeGroup>& stripes);

// Appends stripes with two core racks and returns the other `indexes`. Every rack may use every
// block that it holds, which finds stripes in a sparse batch but ignores the racks' loads.
std::vector<BlockIndex> GroupByRackPairs(const LocalityInput& input,
                                         std::vector<BlockIndex> indexes,
                                         std::vector<StripeGroup>& stripes);

}  // namespace stripeline
