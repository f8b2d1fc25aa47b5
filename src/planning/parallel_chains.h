#pragma once

#include <cstddef>
#include <vector>

#include "planning/plan.h"
#include "planning/stripe_problem.h"

namespace stripeline {

// Returns up to `chain_count` (at most three) chains that each compute all rows of one byte range,
// on disjoint nodes as far as the replicas allow. With three, a node link carries 4/3 of a block.
// Each call draws another partition of the nodes.
std::vector<Chain> BuildRangeChains(StripeProblem& problem, size_t chain_count);

// Returns four chains of one row each, without feeds. Each covers the blocks with few, cheap racks
// and nodes, avoids the links of the chains before it, and ends in a rack that can keep its parity.
std::vector<Chain> BuildRowChains(const StripeProblem& problem);

}  // namespace stripeline
