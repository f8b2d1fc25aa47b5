#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "placement/random.h"
#include "scheduling/candidate.h"
#include "scheduling/plan_fitter.h"

namespace stripeline {

// Holds a bounded number of planned stripes for each source rack, and chooses which to admit.
//
// The pool is a stratified sample of the waiting stripes: in the pricer's backlog, each candidate
// also stands for its part of its rack's queue. A candidate waits in the list of its dominant link,
// and links are served in the order of their backlog, so a blocked stripe delays no other.
class CandidatePool {
 public:
  // Receives a candidate to start, and returns whether to go on. Must not call the pool.
  using AdmitFunction = absl::FunctionRef<bool(std::unique_ptr<Candidate>)>;

  explicit CandidatePool(const BatchContext& context) : context_(context), fitter_(context) {}

  // Plans a bounded number of queued stripes. Returns true if the pool is still not full.
  bool Refill(TimePoint now, bool has_attempts_in_flight);
  // Plans some candidates again at the current prices, and keeps each plan that is cheaper.
  void Rebalance(TimePoint now);
  void AdmitCandidates(AdmitFunction admit);
  // Returns `stripe` to the queue if it is a candidate.
  void DropStripe(StripeIndex stripe);
  // The same for each candidate whose frames were sized for higher caps.
  void DropOversizedCandidates();
  // Returns whether the other nodes that are usable now suffice for `stripe`.
  bool CanPlanWithoutNode(StripeIndex stripe, NodeId node);

  // Returns a plan that avoids `nodes`, for a stripe that is not in the pool.
  absl::StatusOr<std::unique_ptr<Candidate>> PlanCandidateWithoutNodes(
      StripeIndex stripe, std::span<const NodeId> nodes);

  size_t size() const { return dominant_links_.size(); }
  // Names a link whose budget is too low for a candidate even when idle; empty if there is none.
  std::string DescribeInsufficientBudget() const;

 private:
  using WaitList = std::deque<std::unique_ptr<Candidate>>;

  struct RackSample {
    size_t candidate_count = 0;
    double weight = 1;  // The waiting stripes for which each candidate stands.
  };

  absl::StatusOr<Plan> PlanWithoutNodes(StripeIndex stripe, std::span<const NodeId> nodes);
  // Avoids each of `suspects`, in order, unless `stripe` then has no plan.
  absl::StatusOr<Plan> PlanAroundSuspects(StripeIndex stripe, std::span<const NodeId> suspects);
  absl::StatusOr<std::unique_ptr<Candidate>> PlanCandidate(StripeIndex stripe);
  std::unique_ptr<Candidate> MakeCandidate(StripeIndex stripe, Plan plan) const;
  double GetCost(const Transfer& transfer) const;
  RackSample& GetSample(const Candidate& candidate);
  void UpdateWeights(size_t rack_limit);
  void Insert(std::unique_ptr<Candidate> candidate);
  std::unique_ptr<Candidate> Extract(WaitList& list, size_t index);
  std::unique_ptr<Candidate> TakeFittingCandidate(LinkId link);

  BatchContext context_;
  PlanFitter fitter_;
  absl::btree_map<LinkId, WaitList> wait_lists_;
  absl::flat_hash_map<StripeIndex, LinkId> dominant_links_;
  std::vector<RackSample> samples_;  // By RackId.
  size_t refill_cursor_ = 0;
  SeededRandom random_{0};
  uint64_t plan_count_ = 0;
  double rebalancing_calls_ = 0;  // The planner calls that may be made now.
  std::optional<TimePoint> last_rebalance_time_;
};

}  // namespace stripeline
