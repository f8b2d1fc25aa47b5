#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "striping/block.h"
#include "striping/core_racks.h"
#include "striping/locality_input.h"

namespace stripeline {

// Two ways to form stripes from blocks that all have replicas in `cores`.

// Distributes `indexes`, a multiple of ten, round-robin so that a stripe keeps a pair of blocks,
// on two nodes, in each of its other racks.
std::vector<StripeGroup> FormRoundRobinStripes(const LocalityInput& input, const CoreRacks& cores,
                                               std::span<const BlockIndex> indexes);

// Forms `stripe_count` stripes that each lie on few nodes of the colocation rack, which spares its
// node links. Spreads all of `required` evenly over the stripes, and completes them with some of
// `fillers`, of which there must be enough. Forms pairs as far as those node links allow.
std::vector<StripeGroup> FormColocatedStripes(const LocalityInput& input, const CoreRacks& cores,
                                              size_t stripe_count,
                                              std::span<const BlockIndex> required,
                                              std::span<const BlockIndex> fillers);

}  // namespace stripeline
