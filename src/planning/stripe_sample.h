#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "striping/block.h"

namespace stripeline {

struct SampledStripe {
  size_t index = 0;
  double weight = 0;  // How many of the batch's stripes it stands for; may be below one.
};

// Returns `sample_size` draws from `stripes` for the price solver, with repeats if there are few.
//
// A stripe is drawn in proportion to the time that its source rack needs for it, so one draw loads
// a slow uplink no longer than a fast one. Every run of consecutive draws has each source rack's
// share, so the order adds no noise to the prices. `link_rates` is indexed by LinkId.
std::vector<SampledStripe> SampleStripes(std::span<const StripeGroup> stripes,
                                         std::span<const double> link_rates, size_t sample_size);

}  // namespace stripeline
