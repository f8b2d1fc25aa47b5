#pragma once

#include <cstdint>

#include "planning/plan.h"
#include "planning/stripe_problem.h"

namespace stripeline {

struct ChainRequest {
  RowMask rows = kAllRows;
  uint64_t begin = 0;
  uint64_t end = 0;
  InputMask inputs = kAllInputs;
  InputSources sources{};
  // Inputs whose sources may become hops. The others arrive as feeds.
  InputMask hop_inputs = kAllInputs;
  // Inputs that are folded among their own sources before the chain goes on to the rest. No node
  // may be a source both of these and of other inputs.
  InputMask prefix_inputs = 0;
};

// Returns the request for a chain whose hops are in the rack of `encoder`.
ChainRequest MakeRackRequest(const StripeProblem& problem, const Holder& encoder, RowMask rows);

struct PricedChain {
  Chain chain;
  // Price x bytes, with all rows but one delivered to another rack.
  double byte_cost = 0;
  // The time that the chain needs on its busiest node link.
  double peak_s = 0;
  // The same for the uplinks of its hops' racks.
  double uplink_peak_s = 0;
};

// Decides which sources are hops and which send feeds, and to whom, so that price x bytes plus the
// peak term is smallest. A hop costs a partial in and out; a feed costs its own length.
PricedChain BuildChain(const StripeProblem& problem, const ChainRequest& request);

// Returns the chain of one hop, `encoder`, that receives every input it lacks as a feed.
Chain BuildCentralChain(const StripeProblem& problem, const Holder& encoder);

}  // namespace stripeline
