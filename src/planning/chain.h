#pragma once

#include <cstdint>
#include <vector>

#include "planning/plan.h"

namespace stripeline {

struct Hop {
  NodeId node = kNoNode;
  InputMask local_inputs = 0;
  Feeds feeds;
};

// A path of steps before it has coefficients. Each hop adds its inputs to bytes [begin, end) of
// `rows` and passes them to the next.
struct Chain {
  RowMask rows = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  std::vector<Hop> hops;

  uint64_t ClipLength(uint64_t length) const { return ClipRangeLength(begin, end - begin, length); }
};

// Appends one step per hop to a plan that has its inputs and outputs. The last delivers all rows.
void AppendChain(const Chain& chain, const InputMatrix& coefficients, Plan& plan);

// The same for a chain that folds each input once, with ComputeOutputCoefficients().
void AppendChain(const Chain& chain, Plan& plan);

}  // namespace stripeline
