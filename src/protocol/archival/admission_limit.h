#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace stripeline {

// Limits the attempts in flight when the leader's CPU, and not the links, is the bottleneck. More
// attempts then only lengthen every queue and need more rate changes each. See
// journal/archiver-scale.md.
class AdmissionLimit {
 public:
  static constexpr size_t kMinimum = 750;
  static constexpr size_t kMaximum = 20'000;
  static constexpr Duration kUpdateInterval = 100ms;
  static constexpr Duration kMaxLoopDelay = 20ms;

  // `loop_delay` is how long ready work waits for the event loop.
  void Update(Duration loop_delay, size_t attempt_count) {
    if (loop_delay > kMaxLoopDelay) {
      limit_ = std::max(kMinimum, limit_ - (limit_ / 4));
    } else if (attempt_count + (limit_ / 8) >= limit_) {
      limit_ = std::min(kMaximum, limit_ + (limit_ / 8));
    }
  }

  size_t limit() const { return limit_; }

 private:
  size_t limit_ = kMinimum;
};

}  // namespace stripeline
