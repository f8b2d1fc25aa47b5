#pragma once

#include <cstdint>
#include <limits>
#include <mutex>

#include "base/clock.h"

namespace stripeline {

// Tracks since when the writer has answered this process's heartbeats without a gap. Each carries
// the mark of the previous answer, so the metadata cannot have been rolled back unnoticed in that
// period. Thread-safe.
class HeartbeatHistory {
 public:
  // Shorter than it takes to return voters to snapshots of their memory.
  static constexpr Duration kMaxGap = 5s;

  // `unix_ms` is the cluster time at `now`.
  void RecordAnswer(TimePoint now, int64_t unix_ms) {
    const std::scoped_lock lock(mutex_);
    if (now > deadline_) start_unix_ms_ = unix_ms;
    deadline_ = now + kMaxGap;
  }

  bool IsContinuousSince(int64_t unix_ms, TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return now <= deadline_ && start_unix_ms_ < unix_ms;
  }

 private:
  mutable std::mutex mutex_;
  int64_t start_unix_ms_ = std::numeric_limits<int64_t>::max();
  TimePoint deadline_ = TimePoint::min();  // For the next answer.
};

}  // namespace stripeline
