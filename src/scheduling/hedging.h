#pragma once

#include <memory>

#include "base/clock.h"
#include "scheduling/candidate.h"
#include "scheduling/candidate_pool.h"

namespace stripeline {

// Returns a second, valid plan for `stripe` if its running transfer `id` would outlast the batch,
// and that plan fits the links now and would end clearly sooner. Otherwise returns null.
std::unique_ptr<Candidate> PlanHedge(const BatchContext& context, CandidatePool& pool,
                                     StripeIndex stripe, TransferId id, TimePoint now);

}  // namespace stripeline
