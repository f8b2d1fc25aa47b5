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
  static constexpr Duration kOverloadRoundInterval = 500ms;

  // `loop_delay` is how long ready work waits for the event loop.
  void Update(Duration loop_delay, size_t attempt_count) {
    overloaded_update_count_ = std::max(0, overloaded_update_count_ - 1);
    if (loop_delay > kMaxLoopDelay) {
      limit_ = std::max(kMinimum, limit_ - (limit_ / 4));
      if (attempt_count >= kMinimum / 2) overloaded_update_count_ = kOverloadMemoryUpdates;
    } else if (attempt_count + (limit_ / 8) >= limit_) {
      limit_ = std::min(kMaximum, limit_ + (limit_ / 8));
    }
  }

  size_t limit() const { return limit_; }

  // Rate changes are half of all messages, and gain nothing while the links wait for the leader.
  Duration GetMinRoundInterval() const {
    return overloaded_update_count_ > 0 ? kOverloadRoundInterval : Duration::zero();
  }

 private:
  static constexpr int kOverloadMemoryUpdates = 10;

  int overloaded_update_count_ = 0;
  size_t limit_ = kMinimum;
};

}  // namespace stripeline
