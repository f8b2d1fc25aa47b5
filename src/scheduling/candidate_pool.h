#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "placement/random.h"
#include "scheduling/candidate.h"
#include "scheduling/plan_fitter.h"

namespace stripeline {

// Holds a bounded number of planned stripes for each source rack, and chooses which to admit.
//
// Each candidate waits in the list of its dominant link, the one it occupies longest. Links with
// unreserved capacity are served in the order of their backlog, so a blocked stripe delays no
// other, and each gets the candidate that PlanFitter fits best. Spare planner calls move waiting
// stripes off links that have fallen behind.
class CandidatePool {
 public:
  // Receives a candidate to start; its demand stays in the pricer's backlog.
  // Returns whether to go on. Must not call the pool.
  using AdmitFunction = absl::FunctionRef<bool(std::unique_ptr<Candidate>)>;

  explicit CandidatePool(const BatchContext& context);

  // Plans a bounded number of queued stripes. Returns true if the pool is still not full.
  bool Refill(TimePoint now, bool has_attempts_in_flight);
  void AdmitCandidates(TimePoint now, AdmitFunction admit);
  // Returns `stripe` to the queue if it is a candidate.
  void DropStripe(StripeIndex stripe);
  // Call after budgets have changed.
  void RefreshTargetSpeeds();

  size_t size() const { return dominant_links_.size(); }
  // Names a link whose budget is too low for a candidate even when idle; empty if there is none.
  std::string DescribeInsufficientBudget() const;

 private:
  struct WaitList {
    LinkId link = kNoLink;
    std::vector<std::unique_ptr<Candidate>> candidates;
    double min_rate = 0;  // What the latest candidate needs on the link.
    // After a search that found nothing, the list is skipped until its link has more unreserved
    // capacity or the poll count has reached `resume_poll`.
    double unreserved_rate_at_failure = 0;
    uint64_t resume_poll = 0;
    uint64_t backoff_polls = 0;
    std::optional<TimePoint> first_failure_time;  // Since the last admission.
  };

  void Insert(std::unique_ptr<Candidate> candidate);
  std::unique_ptr<Candidate> Extract(WaitList& list, size_t index);
  WaitList& FindOrAddList(LinkId link);
  // The pointers are valid until the next Insert().
  std::vector<WaitList*> SelectListsToServe();
  std::unique_ptr<Candidate> TakeFittingCandidate(WaitList& list, TimePoint now);
  std::unique_ptr<Candidate> TakeCandidate(WaitList& list, size_t index, const PlanFit& fit);
  void EarnPlannerCalls(TimePoint now);
  WaitList& DrawListToRebalance();
  void RebalanceCandidates();

  BatchContext context_;
  CandidatePlanner planner_;
  PlanFitter fitter_;
  std::vector<WaitList> wait_lists_;  // Contiguous, because every poll scans them all.
  bool may_have_empty_list_ = false;
  absl::flat_hash_map<StripeIndex, LinkId> dominant_links_;
  std::vector<size_t> rack_candidate_counts_;
  size_t refill_cursor_ = 0;
  SeededRandom random_{0};
  uint64_t poll_count_ = 0;
  double rebalancing_calls_ = 0;  // The planner calls that may be made now.
  TimePoint last_poll_time_;
};

}  // namespace stripeline
