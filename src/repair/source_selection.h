#pragma once

// Chooses the sources of a transfer from what the group's failed transfers have shown.

#include <cstdint>
#include <span>
#include <vector>

#include "archival/plan_result.h"
#include "planning/plan.h"
#include "repair/slow_node_table.h"

namespace stripeline {

// The nodes that one failed transfer implicates. At least one of them is the cause.
using SuspectSet = std::vector<NodeId>;

// For a failure without `slow_flows`.
SuspectSet ListSuspects(const Plan& plan, const PlanFailure& failure);

// Returns the nodes that store the outputs of `plan`.
SuspectSet ListDestinations(const Plan& plan);

// Returns the factor for the timeout of `plan`, given the slow senders of each earlier timeout of
// its group. A plan that still needs such a sender gets more time, or it could never finish. So
// does one that writes to a node in `destination_sets`, which are of the timeouts without a slow
// sender.
double ComputeTimeoutFactor(const Plan& plan, std::span<const SuspectSet> slow_sender_sets,
                            std::span<const SuspectSet> destination_sets = {});

// Returns whether `node` is in one of `suspect_sets` or has a penalty in `slow_nodes`.
bool IsImplicated(NodeId node, std::span<const SuspectSet> suspect_sets,
                  const SlowNodeTable* slow_nodes);

// Returns `count` of the `nodes`, such that the omitted ones are in as many of `suspect_sets` as
// possible. Ties are broken by the penalties in `slow_nodes`, and then by `seed`. Returns all
// `nodes` if there are no `suspect_sets` and none has a penalty.
std::vector<NodeId> SelectSources(std::vector<NodeId> nodes, size_t count,
                                  std::span<const SuspectSet> suspect_sets, uint64_t seed,
                                  const SlowNodeTable* slow_nodes = nullptr);

}  // namespace stripeline
