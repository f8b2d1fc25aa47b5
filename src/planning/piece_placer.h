#pragma once

#include <vector>

#include "base/status.h"
#include "planning/plan.h"
#include "planning/stripe_problem.h"

namespace stripeline {

// Returns the kEncode plan that runs `chains`, with its kept replicas, moves and parity nodes.
//
// One matching weighs three things that compete for a rack's slots: a parity that stays where its
// chain ends, a kept replica on a node that is fast for customers, and a move. See
// journal/kept-replicas.md. Returns ResourceExhausted if the 14 pieces do not fit.
absl::StatusOr<Plan> PlacePieces(StripeProblem& problem, const std::vector<Chain>& chains);

// The same for StripeProblem::MakeEmptyPlan() with any steps.
absl::StatusOr<Plan> PlacePlanPieces(StripeProblem& problem, Plan plan);

}  // namespace stripeline
