#pragma once

#include <vector>

#include "planning/plan.h"
#include "planning/stripe_problem.h"

namespace stripeline {

// The chains of the comparison strategies; `archpipe` is BuildRowChains(). Their pieces are placed
// by the same PlacePieces() as those of `auto`, so each keeps a parity where its chain ends, and
// each reads a replica in the encoder's rack where there is one.

// `central`: a random holder pulls every other block.
std::vector<Chain> BuildRandomEncoderChains(StripeProblem& problem);

// `ear` and `central-priced`: one encoder, the cheapest by the problem's cost model. Link-blind,
// that is the node with most blocks in the rack with most blocks.
std::vector<Chain> BuildCheapestEncoderChains(const StripeProblem& problem);

// `chain-naive`: four one-row chains, each through random replicas in random order.
std::vector<Chain> BuildNaiveChains(StripeProblem& problem);

}  // namespace stripeline
