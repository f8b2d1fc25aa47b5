#pragma once

// How many of a stripe's pieces stay in slow racks, so that those fill like the others as far as
// their uplinks allow. See journal/slow-rack-fill.md.

#include <span>

#include "planning/stripe_problem.h"

namespace stripeline {

// Returns whether `block` is hardly read, and the rack of `node` is emptier than the cluster.
bool PrefersSpaceToSpeed(const Block& block, NodeId node, const Topology& topology);

// Returns the mean number of a stripe's pieces that the uplinks allow in slow racks; at least 1.
// A rack's rebuild can skip one piece, and must read each further one through a slow uplink.
double ComputeSlowPieceLimit(const Topology& topology);

// Returns the part of that limit that the emptiest slow rack asks for now.
double ComputeSlowPieceTarget(const Topology& topology);

// Rounds a mean `piece_count` up or down, the same way for equal values of `stripe_hash`.
int RoundPieceCount(double piece_count, uint64_t stripe_hash);

// Returns for each input the node in an underfull slow rack that should keep it, or kNoNode.
// `parity_nodes`, which may hold kNoNode, count toward the limit.
InputSources ChooseSlowHolders(const StripeProblem& problem, std::span<const NodeId> parity_nodes);

}  // namespace stripeline
