#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "planning/stripe_layout.h"
#include "planning/stripe_problem.h"

namespace stripeline {

struct MainRacks {
  absl::InlinedVector<RackId, kMainRackCount> racks;
  // Whether they can hold all pieces, so that one parity may go elsewhere at no cost for repair.
  bool can_hold_all_pieces = false;

  bool Contains(RackId rack) const { return std::ranges::count(racks, rack) > 0; }
};

// Returns the racks in which a stripe should keep its pieces: those of `parity_nodes`, which may
// hold kNoNode, and then greedily those that can keep the most blocks. `slow_inputs` stay in slow
// racks.
MainRacks ChooseMainRacks(const StripeProblem& problem, std::span<const NodeId> parity_nodes,
                          InputMask slow_inputs);

}  // namespace stripeline
