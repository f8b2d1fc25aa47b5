#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "scheduling/attempt_table.h"
#include "scheduling/speed_solver.h"

namespace stripeline {

// Sets the rates of the attempts in flight, so that links stay full and within their budgets. The
// solver proposes speeds; each change takes effect only as far as the ledger allows.
class RateController {
 public:
  // `table` must outlive the controller.
  RateController(const BatchContext& context, AttemptTable& table)
      : context_(context), table_(&table), solver_(*context.ledger) {}

  // Gives a new attempt its target speed now or once that is free. Its flows on links with little
  // backlog start at once, which fills its chains.
  void StartAttempt(Attempt& attempt, TimePoint now);
  // Lowers the rates of the flows on overloaded links, to zero where not even their allowances fit.
  // Does not wait for the confirmation of an earlier decrease.
  void RelieveOverloadedLinks(TimePoint now);
  // Raises attempts toward their solved speeds as far as capacity has become free.
  void IncreaseSpeeds(TimePoint now);

  // Solves for new speeds, and lowers those attempts whose capacity others need.
  void Redistribute(TimePoint now);
  // Returns when Redistribute() is due: soon after attempts have started or ended, as far as a
  // fixed CPU budget allows, and a few times in an attempt's life otherwise.
  TimePoint GetNextRedistributionTime() const;
  void set_min_redistribution_interval(Duration interval) { min_interval_ = interval; }

 private:
  // An attempt below its solved speed. It is not looked at until the link that last blocked it has
  // `needed_rate` free.
  struct PendingIncrease {
    AttemptId id = 0;
    LinkId blocking_link = kNoLink;
    double needed_rate = 0;
  };

  void SolveSpeeds(TimePoint now);
  void ListIncreases();
  void DecreaseSpeeds();
  void ReclaimSurplusRates();
  bool IsSaturated(const FlowGrant& flow) const;
  void DecreaseSpeed(Attempt& attempt, double speed);
  double GetMinStartSpeed(const Attempt& attempt) const;
  bool FindBlockingLink(Attempt& attempt, PendingIncrease& pending) const;
  void IncreaseSpeed(Attempt& attempt, TimePoint now);
  void StartFreeInputs(Attempt& attempt, TimePoint now);
  void RevokeExpiredRates(TimePoint now);
  void RaiseUncontendedFlows(Attempt& attempt) const;

  BatchContext context_;
  AttemptTable* table_;
  SpeedSolver solver_;
  std::vector<PendingIncrease> pending_increases_;
  // By LinkId: what the pending increases need, less what ending or lowered attempts will free.
  std::vector<double> needed_rates_;
  Duration min_interval_{};
  TimePoint last_redistribution_time_;
  uint64_t solved_revision_ = 0;
};

}  // namespace stripeline
