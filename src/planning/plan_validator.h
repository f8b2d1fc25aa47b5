#pragma once

#include <span>

#include "base/status.h"
#include "planning/plan.h"
#include "topology/topology.h"

namespace stripeline {

// Returns InvalidArgument with the first violated rule unless:
//  - inputs and outputs fit the plan's kind, and all nodes exist;
//  - the steps form an acyclic graph and read each input from one of its holders;
//  - they deliver each byte of each output exactly once, and the coefficients along the graph
//    multiply out to ComputeOutputCoefficients();
//  - kEncode: the kept and parity nodes pass ValidateStripePlacement();
//  - kDecode, kCopy: the output nodes are distinct and hold no input.
// Does not look at node states.
absl::Status ValidatePlan(const Plan& plan, const Topology& topology,
                          int max_pieces_per_rack = kMaxPiecesPerRack);

// Checks the nodes of a stripe's 14 pieces, in piece order: all distinct, at most
// `max_pieces_per_rack` in a rack, and the four parities in four racks.
absl::Status ValidateStripePlacement(std::span<const NodeId> piece_nodes, const Topology& topology,
                                     int max_pieces_per_rack);

// Returns FailedPrecondition with the cause if the live nodes cannot hold any stripe, or
// InvalidArgument if `max_pieces_per_rack` is outside [1, 4].
absl::Status CheckClusterFitsStripe(const Topology& topology, int max_pieces_per_rack);

}  // namespace stripeline
