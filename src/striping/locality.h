#pragma once

#include <span>
#include <vector>

#include "striping/block.h"
#include "striping/locality_input.h"

namespace stripeline {

// The locality policy. Assigns each block of `indexes` to a source rack that holds it, so that the
// racks' uplinks finish together, and appends the stripes to `stripes`.
// Every block must have a live holder.
//
// Returns the few blocks for which no rack has nine others, with blocks of one rack adjacent.
std::vector<BlockIndex> GroupByLocality(const LocalityInput& input,
                                        std::span<const BlockIndex> indexes,
                                        std::vector<StripeGroup>& stripes);

}  // namespace stripeline
