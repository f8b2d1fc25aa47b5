#pragma once

#include <optional>
#include <span>
#include <vector>

#include "striping/block.h"
#include "striping/locality_input.h"

namespace stripeline {

// A local search that exchanges blocks between `stripes` to shorten the time of the busiest
// uplinks. It stops when searching takes longer than it saves. Returns nullopt if it predicts no
// clear gain. The cluster must have at least four racks. Deterministic.
std::optional<std::vector<StripeGroup>> RefineStripes(const LocalityInput& input,
                                                      std::span<const StripeGroup> stripes);

}  // namespace stripeline
