#pragma once

#include <cstddef>
#include <memory>

#include "base/clock.h"
#include "scheduling/candidate.h"
#include "scheduling/candidate_pool.h"

namespace stripeline {

// Returns a second, valid plan for `stripe` if its running transfer `id` would outlast the batch,
// and that plan fits the links now and would end clearly sooner. Otherwise returns null.
std::unique_ptr<Candidate> PlanHedge(const BatchContext& context, CandidatePool& pool,
                                     StripeIndex stripe, TransferId id, TimePoint now);

// Limits the hedges in flight by the outcomes of earlier ones. PlanHedge knows only the links, so
// where busy machines delay the attempts it approves hundreds that lose. See
// journal/hard-traffic.md.
class HedgeThrottle {
 public:
  void RecordOutcome(bool has_hedge_won);
  // `attempt_count` is the number of attempts in flight before the end of the batch.
  size_t GetLimit(size_t attempt_count) const;

 private:
  size_t lost_count_ = 0;  // Each hedge that wins cancels one that has lost.
};

}  // namespace stripeline
