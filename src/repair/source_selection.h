#pragma once

// Chooses the sources of a transfer from what the group's failed transfers have shown.

#include <cstdint>
#include <span>
#include <vector>

#include "archival/plan_result.h"
#include "planning/plan.h"

namespace stripeline {

// The nodes that one failed transfer implicates. At least one of them is the cause.
using SuspectSet = std::vector<NodeId>;

SuspectSet ListSuspects(const Plan& plan, const PlanFailure& failure);

// Returns `count` of the `nodes`, such that the omitted ones are in as many of `suspect_sets` as
// possible. Ties are broken by `seed`. Returns all `nodes` if `suspect_sets` is empty.
std::vector<NodeId> SelectSources(std::vector<NodeId> nodes, size_t count,
                                  std::span<const SuspectSet> suspect_sets, uint64_t seed);

}  // namespace stripeline
