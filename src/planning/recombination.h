#pragma once

// A recombined plan sends two rows out of its source rack instead of three. A relay derives a third
// from them, and each parity rack corrects its row with the blocks that it holds itself. See
// docs/planning.md, "Recombination".

#include <optional>

#include "planning/encoder_ranking.h"
#include "planning/plan.h"
#include "planning/stripe_problem.h"

namespace stripeline {

// Returns a recombined plan whose pieces are not placed yet, if other racks hold enough of the
// blocks and its crossings cost less than three parities from `source`, one of `candidates`.
std::optional<Plan> BuildRecombinedSteps(StripeProblem& problem,
                                         const EncoderCandidates& candidates,
                                         const EncoderCandidate& source);

}  // namespace stripeline
