#pragma once

#include <span>

#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

// Lower bounds on a batch's time in seconds, for payload alone with links at their caps. They
// depend on the placement, never on a plan. docs/planning.md derives them.

// The uplink bound when the stripe policy may group `blocks` freely.
double ComputeLocalityUplinkBound(const Topology& topology, std::span<const Block> blocks);

// The uplink bound when `stripes` are fixed.
double ComputeFixedStripeUplinkBound(const Topology& topology, std::span<const Block> blocks,
                                     std::span<const StripeGroup> stripes);

// The disk bound: every block is read once and four parities are written for ten, with every disk
// at its share of its transfer rate. Zero if no disk is declared.
double ComputeDiskBound(const Topology& topology, uint64_t archived_bytes);

// The node-link bound when `stripes` are fixed.
double ComputeNodeLinkBound(const Topology& topology, std::span<const Block> blocks,
                            std::span<const StripeGroup> stripes);

}  // namespace stripeline
