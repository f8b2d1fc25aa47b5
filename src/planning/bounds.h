#pragma once

#include <span>

#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

// Lower bounds on a batch's time in seconds, for payload alone with links at their caps. They
// depend on the placement, never on a plan. docs/planning.md derives them.

// The uplink bound when the stripe policy may group `blocks` freely.
double ComputeLocalityUplinkBound(const Topology& topology, std::span<const Block> blocks);

// The uplink bound when `stripes` are dictated.
double ComputeDictatedUplinkBound(const Topology& topology, std::span<const Block> blocks,
                                  std::span<const StripeGroup> stripes);

// The node-link bound when `stripes` are dictated.
double ComputeNodeLinkBound(const Topology& topology, std::span<const Block> blocks,
                            std::span<const StripeGroup> stripes);

}  // namespace stripeline
