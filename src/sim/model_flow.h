#pragma once

#include <span>
#include <vector>

#include "base/clock.h"
#include "base/wire_cost.h"
#include "scheduling/batch_types.h"

namespace stripeline {

// One flow of an attempt in the model. Progress is that of the attempt, from 0 to 1.
struct ModelFlow {
  Flow flow;
  FlowCost cost;
  double rate = 0;
  double end_progress = 1;
  double release_progress = 1;
  bool is_stopped = false;
};

std::vector<ModelFlow> ListModelFlows(const Admission& admission);

// Returns the time for the first TLS record to pass through the longest chain.
Duration GetChainFillTime(std::span<const ModelFlow> flows);

// Returns the fraction of its granted rate that a flow reaches on a link that it shares with reads
// of `read_bytes`. A flow stops while reads are queued, and makes up only for kPacingSlack
// and part of kCatchUpTime.
double GetPacingEfficiency(double link_rate, double customer_rate, double read_bytes);

}  // namespace stripeline
