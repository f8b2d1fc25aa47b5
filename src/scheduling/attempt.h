#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "scheduling/batch_types.h"
#include "scheduling/candidate.h"

namespace stripeline {

// One admitted stripe, until it commits or fails.
struct Attempt {
  enum class Phase : uint8_t {
    kRunning,
    // Expected to end within moments. Its reservations are free for a successor, which is
    // dispatched with its contended flows held, and its rates no longer change.
    kEnding,
    // Still transferring well after its expected end. It has its reservations again.
    kOverdue,
  };

  Grant& grant() const { return candidate->grant; }
  bool has_pending_decrease() const { return is_decreased || unconfirmed_decrease_count > 0; }
  bool is_transferring() const { return unreleased_count > 0; }

  // Advances `remaining_fraction` to `now`. Call before each change of speed.
  void UpdateProgress(TimePoint now) {
    remaining_fraction -= grant().speed * ToSeconds(now - progress_time);
    progress_time = now;
  }

  AttemptId id = 0;
  std::unique_ptr<Candidate> candidate;
  TimePoint admission_time;
  Phase phase = Phase::kRunning;
  TimePoint phase_end = TimePoint::max();
  size_t unreleased_count = 0;
  // The fraction of the plan that is left at `progress_time`, if flows reach their rates.
  // Negative once the attempt is late; its magnitude then serves as the estimate.
  double remaining_fraction = 1;
  TimePoint progress_time;
  double backlog_fraction = 1;  // The fraction of the demand that is in the pricer's backlog.
  double solved_speed = 0;      // Zero if the solver left the attempt out.
  // While the attempt is held: the lowest speed among the inputs that were started ahead of its
  // deliveries, and when the latest one was.
  double input_speed = kUnlimitedRate;
  TimePoint input_start_time;
  bool may_start_inputs_early = true;
  std::vector<LinkDemand> open_demand;  // Of the unreleased flows, if some are released.
  std::vector<double> announced_rates;
  bool is_announced = false;
  // Since the last poll.
  bool is_changed = false;
  bool is_decreased = false;
  int unconfirmed_decrease_count = 0;
};

}  // namespace stripeline
