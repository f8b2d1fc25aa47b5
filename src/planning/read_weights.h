#pragma once

#include "planning/stripe_problem.h"
#include "striping/block.h"

namespace stripeline {

// How much it matters that each block of a stripe stays on a fast node. A weight of 1 is worth one
// transfer over uplinks that have slack. See journal/kept-replicas.md.
class ReadWeights {
 public:
  explicit ReadWeights(const StripeProblem& problem);

  // Returns the weight of `block` if it is kept on a node that serves `holder_rate` bytes a second.
  double GetWeight(const Block& block, double holder_rate) const;

 private:
  double unread_weight_ = 0;
  double mean_read_rate_ = 0;
};

}  // namespace stripeline
