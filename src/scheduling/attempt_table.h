#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "scheduling/batch_types.h"
#include "scheduling/candidate.h"

namespace stripeline {

// The attempts in flight and their rates: raises them into free capacity, and lowers them where a
// budget has fallen.
class AttemptTable {
 public:
  explicit AttemptTable(const BatchContext& context) : context_(context) {}

  // Grants `candidate` the `speed` that the pool found for it. At zero, the attempt is announced
  // only once IncreaseToSolvedSpeeds() has given it rates.
  void Start(std::unique_ptr<Candidate> candidate, double speed, TimePoint now);
  void ReleaseFlow(AttemptId id, size_t flow_index);
  void ReleaseFlows(AttemptId id);
  void ConfirmDecrease(AttemptId id);
  // Releases everything that the attempt holds. Returns null if it has already ended.
  std::unique_ptr<Candidate> Finish(AttemptId id);

  // Queues the stripes again whose attempts have no rate yet, if their plan can no longer run or if
  // `withdraw_all`.
  void WithdrawUnstarted(bool withdraw_all);

  // Lowers the rates of the flows on overloaded links, to zero where not even their allowances fit.
  void DecreaseRates(TimePoint now);
  // Runs the solver on the attempts that are not about to end.
  void SolveSpeeds(TimePoint now);
  // Lowers the rates of the attempts that are well above the speed that the solver gave them.
  void DecreaseToSolvedSpeeds();
  // Raises the others toward it as capacity becomes free.
  void IncreaseToSolvedSpeeds(TimePoint now);
  // Removes the bytes sent since the last call from the pricer's backlog.
  void UpdateBacklog(TimePoint now);

  // Returns the attempts started and the rates changed since the last call.
  Decisions TakeDecisions();

  size_t size() const { return attempts_.size(); }
  size_t transferring_count() const { return transferring_count_; }
  // The mean transfer time of recent attempts at their initial speed.
  double typical_duration_s() const { return typical_duration_s_; }

 private:
  struct Attempt {
    std::unique_ptr<Candidate> candidate;
    std::vector<double> announced_rates;
    size_t unreleased_count = 0;
    // The fraction of the plan that is left at `progress_time`, if flows reach their rates.
    // Negative once the attempt is overdue; its magnitude then serves as the estimate.
    double remaining_fraction = 1;
    TimePoint progress_time;
    double backlog_fraction = 1;  // The fraction of the demand that is in the pricer's backlog.
    double solved_speed = 0;      // Zero if the solver left the attempt out.
    std::vector<LinkDemand> open_demand;  // Of the unreleased flows, if some are released.
    bool is_announced = false;
    bool is_decrease_pending = false;
    bool is_changed = false;
  };

  // An attempt below its solved speed. It is not looked at until the link that last blocked it has
  // `needed_rate` free.
  struct PendingIncrease {
    AttemptId id = 0;
    LinkId blocking_link = kNoLink;
    double needed_rate = 0;
  };

  static void UpdateProgress(Attempt& attempt, TimePoint now);
  void SetBacklogFraction(Attempt& attempt, double fraction) const;
  void ReleaseFlow(Attempt& attempt, size_t flow_index);
  bool IncreaseSpeed(Attempt& attempt, double max_speed, TimePoint now) const;
  std::span<const LinkDemand> GetContendedDemand(Attempt& attempt) const;
  void RaiseUncontendedFlows(Grant& grant) const;
  void MarkChanged(AttemptId id, Attempt& attempt);
  Admission MakeAdmission(AttemptId id, Attempt& attempt) const;

  BatchContext context_;
  absl::btree_map<AttemptId, Attempt> attempts_;
  std::vector<AttemptId> changed_attempts_;
  std::vector<PendingIncrease> pending_increases_;
  std::vector<AttemptId> unstarted_attempts_;
  AttemptId next_id_ = 1;
  size_t transferring_count_ = 0;
  double typical_duration_s_ = 1;
};

}  // namespace stripeline
