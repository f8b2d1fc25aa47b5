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
  static constexpr int64_t kNoContact = std::numeric_limits<int64_t>::max();

  // `unix_ms` is the cluster time at `now`.
  void RecordAnswer(TimePoint now, int64_t unix_ms) {
    const std::scoped_lock lock(mutex_);
    if (now > deadline_) start_unix_ms_ = unix_ms;
    deadline_ = now + kMaxGap;
  }

  // Returns the cluster time of the first answer after the last gap, or kNoContact during a gap.
  int64_t GetContactStartUnixMs(TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return now <= deadline_ ? start_unix_ms_ : kNoContact;
  }

 private:
  mutable std::mutex mutex_;
  int64_t start_unix_ms_ = kNoContact;
  TimePoint deadline_ = TimePoint::min();  // For the next answer.
};

}  // namespace stripeline
