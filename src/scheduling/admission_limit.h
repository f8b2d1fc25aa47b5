#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/clock.h"
#include "base/wire_cost.h"
#include "scheduling/batch_types.h"

namespace stripeline {

// Limits the attempts in flight when CPU time, and not a link or disk, is the bottleneck. More
// attempts then only lengthen every queue, those of reads included. See journal/archiver-scale.md
// and journal/leases.md.
class AdmissionLimit {
 public:
  // The lowest limit that the leader's own delay causes: its work is batched better with more.
  static constexpr size_t kLeaderLimit = 750;
  // The nodes' delay is known only a second after an admission, so the first limit must be safe.
  static constexpr size_t kInitialAttemptsPerNode = 2;
  static constexpr size_t kMinLimit = 8;
  static constexpr Duration kUpdateInterval = 100ms;
  static constexpr Duration kOverloadRoundInterval = 500ms;

  explicit AdmissionLimit(size_t node_count)
      : initial_limit_(std::clamp(kInitialAttemptsPerNode * node_count, kMinLimit, kLeaderLimit)) {}

  void RecordCommit() { ++commit_count_; }

  // The delays are how long ready work waits for the event loop of the leader and of a typical
  // node. Flows miss their rates if either exceeds the pacing slack.
  void Update(Duration leader_delay, Duration node_delay, size_t attempt_count) {
    const size_t step = limit_ / 8;
    const size_t commit_count = std::exchange(commit_count_, 0);
    min_round_interval_ = std::max(min_round_interval_ - kUpdateInterval, Duration::zero());
    if (leader_delay > kPacingSlack && attempt_count >= kLeaderLimit - (kLeaderLimit / 8)) {
      min_round_interval_ = kOverloadRoundInterval;
    }
    if (node_delay > kPacingSlack) {
      const size_t count = std::min(limit_, attempt_count + step);
      limit_ = std::max(kMinLimit, count - (count / 8));
    } else if (leader_delay > kPacingSlack && limit_ >= kLeaderLimit) {
      limit_ = std::max(kLeaderLimit, limit_ - (2 * step));
    } else if (limit_ < initial_limit_) {
      limit_ = std::min(initial_limit_, limit_ + step);
    } else if (attempt_count + step >= limit_) {
      // From here on, as in TCP's slow start, it grows no faster than attempts finish.
      limit_ = std::min(kMaxAttemptsInFlight, limit_ + std::min(step, commit_count + 1));
    }
  }

  size_t limit() const { return limit_; }
  size_t initial_limit() const { return initial_limit_; }
  // Rate changes are half of all messages, and gain nothing while the links wait for the leader.
  Duration GetMinRoundInterval() const { return min_round_interval_; }

 private:
  const size_t initial_limit_;
  size_t limit_ = initial_limit_;
  size_t commit_count_ = 0;  // Since the last update.
  Duration min_round_interval_{};
};

}  // namespace stripeline
