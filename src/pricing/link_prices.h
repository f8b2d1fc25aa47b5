#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "topology/topology.h"

namespace stripeline {

// The cost of one byte on each link, indexed by LinkId. Every price is finite and not negative.
//
// Batch prices are scaled so that the sum of price x rate over all links is 1, which makes
// price x bytes an estimate of the seconds that a transfer adds to the batch. A caller may multiply
// single prices by a congestion factor between calls to the planner.
using LinkPrices = std::vector<double>;

// Returns the rate of `link`, raised to one byte per second so that a link that customers fill
// still has a finite price.
inline double GetPricedRate(std::span<const double> link_rates, LinkId link) {
  return std::max(link_rates[link], 1.0);
}

// Returns prices inversely proportional to `link_rates`, for planning outside a batch.
LinkPrices ComputeIdlePrices(const Topology& topology, std::span<const double> link_rates);

}  // namespace stripeline
