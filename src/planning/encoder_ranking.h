#pragma once

#include <absl/container/inlined_vector.h>

#include "planning/stripe_problem.h"

namespace stripeline {

// A rack that could compute the parities, with its best encoder.
struct EncoderCandidate {
  const Holder* encoder = nullptr;
  InputMask rack_inputs = 0;
  bool can_store_parity = false;
  double slowdown = 1;     // The largest among the rack's holders.
  double import_cost = 0;  // Of feeding the inputs that the rack lacks.
  double total_cost = 0;   // Of the whole plan with one encoder.
};

using EncoderCandidates = absl::InlinedVector<EncoderCandidate, kMaxHolderCount>;

// Returns one candidate for each rack that holds a block, in the order of StripeProblem::racks().

EncoderCandidates ListEncoderCandidates(const StripeProblem& problem);

const EncoderCandidate& FindCheapestEncoder(const EncoderCandidates& candidates);

}  // namespace stripeline
