#pragma once

#include <algorithm>

#include "base/clock.h"

namespace stripeline {

// Decides how long a short request waits before it is also sent to another server: twice the median
// latency plus a margin, so that a stalled server costs a few round trips. Only one request in
// eight may be hedged that early; the others wait for `max_delay`. See journal/read-tail.md.
//
// If the median itself nears `max_delay`, all servers are saturated, and hedging each request would
// multiply their load and keep them so. The delay then follows the median, up to
// `max_saturated_delay`. See journal/scaling-of-groups.md.
class HedgeDelay {
 public:
  HedgeDelay(Duration margin, Duration max_delay, Duration max_saturated_delay = {})
      : margin_(margin),
        max_delay_(max_delay),
        max_saturated_delay_(std::max(max_delay, max_saturated_delay)),
        median_(max_delay / kSaturationFactor) {}

  Duration GetDelay() const {
    const Duration limit =
        std::clamp(kSaturationFactor * median_, max_delay_, max_saturated_delay_);
    return credit_ < kRequestsPerHedge ? limit : std::min(limit, (2 * median_) + margin_);
  }

  // Moves the estimate one step toward `latency`, whatever the distance, so stalls do not raise it.
  void RecordLatency(Duration latency) {
    const Duration step = std::max<Duration>(median_ / kStepDivisor, 1us);
    median_ = std::min(max_saturated_delay_, latency > median_ ? median_ + step : median_ - step);
    credit_ = std::min(credit_ + 1, kMaxCredit);
  }

  void RecordHedge() { credit_ = std::max(0, credit_ - kRequestsPerHedge); }

 private:
  static constexpr int kSaturationFactor = 4;
  static constexpr int kStepDivisor = 16;
  static constexpr int kRequestsPerHedge = 8;
  static constexpr int kMaxCredit = 64 * kRequestsPerHedge;

  const Duration margin_;
  const Duration max_delay_;
  const Duration max_saturated_delay_;
  Duration median_;
  int credit_ = 0;
};

}  // namespace stripeline
