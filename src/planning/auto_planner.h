#pragma once

#include "base/status.h"
#include "planning/plan.h"
#include "planning/stripe_problem.h"

namespace stripeline {

// The `auto` strategy. Returns the cheapest of these plans, by price x bytes plus the peak term:
//  - one chain in the cheapest rack, fed with the blocks that the rack lacks;
//  - the same with a second core rack that computes and keeps one row;
//  - the same after a prefix of hops in a rack that holds more bytes than a partial has;
//  - if the peak term matters, parallel chains on disjoint replicas.
absl::StatusOr<Plan> PlanAuto(StripeProblem& problem);

}  // namespace stripeline
