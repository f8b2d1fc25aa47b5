#pragma once

#include "topology/topology.h"

namespace stripeline {

// Returns the wire bytes that control messages may put on `link` in any 1 s window. `cap` is that
// of the traffic class, and `mean_block_bytes` may be infinite. See journal/grants.md.
double GetControlReserve(const Topology& topology, LinkId link, double cap,
                         double mean_block_bytes);

// The same for a link between the archiver and the core, which also carries the messages of all
// other racks.
double GetArchiverControlReserve(const Topology& topology, LinkId link, double cap,
                                 double mean_block_bytes);

// Returns the lowest cap of a network link that holds what cannot be paced: one control message,
// or a keep-alive probe for each node behind `link`.
double GetMinArchivalCap(const Topology& topology, LinkId link);

// Returns the rate that archival flows leave unused even where the control reserve is smaller.
// Keep-alive probes of held flows and single control messages do not shrink with `cap`.
double GetMinArchivalReserve(double cap);

}  // namespace stripeline
