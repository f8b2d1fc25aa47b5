#pragma once

#include <cstdint>

#include "base/status.h"
#include "planning/plan.h"
#include "planning/planner.h"
#include "topology/topology.h"

namespace stripeline {

// Returns a valid kEncode plan for `blocks` drawn from the whole plan format: row subsets, byte
// ranges with unaligned boundaries, any hop order, feeds and moves. For property tests of code that
// consumes plans. Returns the errors of PlanStripe().
absl::StatusOr<Plan> GenerateRandomPlan(const Topology& topology, const StripeBlocks& blocks,
                                        uint64_t seed);

}  // namespace stripeline
